# A retired certificate went on working at the other parties

**Found by** a review of the places where only a note protects the user.

**How it showed.** A stolen certificate was accepted until each party had merged the victim's trust file by hand.

**Fix.** The command gives the retirement to the board, and every node learns it there. See [Publishing retired certificates](../publishing-retirements.md).

**Test.** `SeparatePartiesTest.theyFoundADeploymentAndPayThroughACertificateRotationAndARestart`.
