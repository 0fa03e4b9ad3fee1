# A server that was no longer trusted could resume its TLS session

**Found by** reading the product against [what it relies on](../outside-assumptions-of-0.3.0.md).

**How it showed.** After the trust file had changed, a client opened a new connection to a server that it should have refused, and sent its request. A retired certificate would have passed in the same way.

**Cause.** Netty resumes sessions by default, and does not then ask the trust manager. The peer transport was safe, since it forgets its sessions with each new trust file.

**Fix.** `NodeTrustManager` asks to hear of resumed sessions, and checks their certificates too.

**Cost.** A resumed connection verifies a chain, as a new one does.

**Test.** `HttpClientTest.aServerThatIsNoLongerBelievedCannotResumeItsSession`.
