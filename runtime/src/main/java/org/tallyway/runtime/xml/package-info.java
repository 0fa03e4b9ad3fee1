/** Reading XML that came from outside. */
package org.tallyway.runtime.xml;
