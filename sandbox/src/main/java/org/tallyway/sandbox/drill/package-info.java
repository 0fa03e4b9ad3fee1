/** Plays one cheat on a throwaway cluster, and checks that it costs the operator its bond. */
package org.tallyway.sandbox.drill;
