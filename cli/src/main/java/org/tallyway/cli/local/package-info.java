/** Commands for a sandbox deployment, in which one directory holds every party's keys. */
package org.tallyway.cli.local;
