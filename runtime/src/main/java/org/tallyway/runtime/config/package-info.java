/**
 * What a node is told before it starts: the deployment's public facts, its settings, its secrets.
 */
package org.tallyway.runtime.config;
