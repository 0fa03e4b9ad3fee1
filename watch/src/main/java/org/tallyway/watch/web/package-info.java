/** The worker's page and the dashboard, built from {@code web/}, and the routes only they use. */
package org.tallyway.watch.web;
