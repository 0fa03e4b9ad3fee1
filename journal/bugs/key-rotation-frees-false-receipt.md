# A key rotation disowned a receipt in a window that was never reserved

**Found by** reading the project's own record of attacks on the rules, and shown by independent testing.

**How it showed.** After `key rotate`, `slash` and `demand` were refused for such a receipt, and the operator kept its bond.

**Cause.** The board judged a window by one key: the newest, if the window was unreserved at the rotation.

**Fix.** From [level 3](refused-withdrawal-takes-effect-later.md), the board keeps each retired key liable for as long as a withdrawal takes
(`RetiredKeys`). It judges the receipt by the facts before the rotation, so the conviction has the old format, and verifiers of 0.2.0 accept it.
It charges the bond that stood then, or a stolen key could take every later one.

**Cost.** Each liable key is one more signature check, so the board takes only 8 rotations in 7 days.

**Test.** `ThirdLevelTest`.
