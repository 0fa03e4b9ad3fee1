# The shipped nginx file logged accounts and workers' links

**Found by** independent testing of 0.5.0 behind Debian's nginx (`nginx-error-log-holds-accounts`).

**How it showed.** With a node down, nginx's error log had a searched account, and a passbook from a link whose `#` had been escaped.

**Cause.** The file turned off only the access log. nginx adds the request's line to each error about a request.

**Fix.** Neither server keeps an error log. The report proposed the level `crit`, but nginx has messages about a request at `crit` and `alert` too, such as for TLS and for running out of connections.

**Cost.** nginx no longer says which node failed, so an operator must ask `tallyway status`. Errors that concern no server still reach its main log.

**Test.** `ProxyTest.aRequestThatFailsLeavesNoAccountOrLinkInTheProxysLog`.
