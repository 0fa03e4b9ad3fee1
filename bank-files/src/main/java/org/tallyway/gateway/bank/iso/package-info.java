/** A bank that takes ISO 20022 files: pain.001 out, pain.002 in. */
package org.tallyway.gateway.bank.iso;
