/**
 * The commands of a worker, a union or an auditor: statements, verification, demands and slashing.
 */
package org.tallyway.cli.worker;
