# A status in a phrase was proposed as text, and a pending row then matched

**Found by** independent testing on real processes, with an export in the form of a German savings bank's.

**How it showed.** The profile was confirmed on a day when every row's `Info` read "Umsatz gebucht". A later row with "Umsatz vorgemerkt" matched, with exit 0.

**Cause.** A column was proposed as a status only if a whole cell was a known word, or if the sample happened to hold trouble. Under a profile, text decides nothing. The old tests had the good and the bad row in one table, so they were asked, and never met this order.

**Fix.** A column with an unknown heading is proposed as a status if each payment's cell holds a status's word. The person must say what the phrase means, and any other phrase is then `unreadable`.
A status that shows no sign of being one on the sample's day is still proposed as text. Only the person who confirms can know.

**Test.** `ProfileTest.aStatusInAPhraseIsAskedAboutThoughEveryPaymentOfTheSampleIsBooked`.
