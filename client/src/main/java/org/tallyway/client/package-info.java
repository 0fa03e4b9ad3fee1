/** The Java library for every Tallyway API. */
package org.tallyway.client;
