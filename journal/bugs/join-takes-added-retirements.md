# Whoever passed a founding trust file on could retire another party's certificates

**Found by** independent testing of the fixes to the board and the ceremony.

**How it showed.** With `certificates_from` added to the derived file, all nine parties joined under the true fingerprint. Their nodes would have refused the operator's for good.

**Cause.** [The fix for stolen certificates](stolen-certificate-works-until-it-expires.md) added that field, and left it out of what the fingerprint vouches for.

**Fix.** A founding file retires nothing. A newcomer keeps only the retirements that both of its copies have. A retirement never moves back, so `rotate certificates` and `init node` also refuse to issue a certificate that is retired already, as they would have after a rotation under a fast clock.

**Cost.** None.

**Test.** `CeremonyTest.joiningRefusesAnotherFingerprintAnEditedFileAndAMissingCard`, `NewcomerTest.oneCopyAloneRetiresNobodysCertificates`, `AmendingTest.noCertificateIsIssuedThatIsRetiredAlready`
