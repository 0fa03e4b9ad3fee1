/** The commands that change a group's members, or force its recovery. */
package org.tallyway.cli.group;
