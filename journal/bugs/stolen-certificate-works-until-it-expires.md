# A stolen certificate, and a removed gateway, worked for up to two years

**Found by** reading the project's own manual, which admitted it.

**How it showed.** A gateway that an amendment had removed could still claim and release at the ledger. So could whoever held a `tls.pem` from before `rotate certificates`.

**Cause.** `Trust.identify` took any unexpired certificate of a party, under any name that was not listed, so that a party could add nodes without telling the others first.

**Fix.** `Trust.hasRetired` is the one rule. It refuses a gateway that its party has published as removed and that is not listed again. It also refuses a certificate that starts before the time which `rotate certificates --retire` writes in the trust file. Open connections and remembered passes are checked again under each new trust file.

**What failed first.** These were weighed and not built. Refusing every unlisted name would cut off a new replica whose peers have an older file, and could cost the bond. So would refusing a replica that is published as gone while it still votes. Refusing a node's older certificate once its newer one is seen needs no command, but it would shut out a node that comes back from last month's pack, or one whose certificate was issued under a fast clock. Open connections are checked for retirement only, and not identified anew, because a board node whose seat has gone must still sign the block that says so.

**Cost.** The trust file gains `certificates_from` once a party retires certificates, and 0.2.0 cannot read it then. Other parties learn of it by `init merge`, and not from the board. A certificate that was issued in the same second as its successor is not retired. After each new trust file, a gateway or watch counts as the public until its pass is checked again.

**Test.** `RetiredPeersTest`, `AmendingTest.aGatewayThatIsPublishedAsGoneIsNobodysPeerUntilItIsListedAgain`, `AmendingTest.retiredCertificatesStayRetiredThroughMergesAndAmendments`, `PublicSharesTest.aPassThatWasCheckedEndsWithItsCertificate`
