# A server with a retired certificate kept its HTTP callers

**Found by** review of the index. It held for every node that is called over HTTPS, such as a gateway.

**How it showed.** After a retirement, log nodes went on sending questions, and their token, to an index with the old certificate.

**Cause.** Only a full handshake checked for retirement. Log nodes ask the index for its health every 3 s, so their connection never closed. Only the peer transport checked open connections.

**Fix.** The HTTP client remembers each connection's certificate. When the trust changes, it closes the retired ones before its next request. A [resumed session](resumed-session-skipped-trust.md) had the same hole.

**Test.** `HttpClientTest.aRetiredCertificateServesNeitherAnOpenConnectionNorAResumedSession`.
