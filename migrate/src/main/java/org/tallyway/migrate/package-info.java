/** Opens data of earlier releases that no role can open by itself. A new node loads none of it. */
package org.tallyway.migrate;
