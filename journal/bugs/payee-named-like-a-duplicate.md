# A rejection for "Double Eagle Ltd" was left to a person

**Found by** a review of [the fix for Duplessis](payee-named-duplessis-hides-returns.md).

**How it showed.** A pain.002 rejected a transfer with `BE04` and the words "Wrong address for Double Eagle Ltd". The payment stayed in doubt.

**Cause.** A bank's word for a duplicate overrules its code, since it may be refusing a copy of a file that it has paid. The gateway kept no names, so it could tell a name from that word only if the report also gave it in a field.

**Fix.** A file's records now keep each name, text, street or town that could pass for such a word, and no other. `CopyWords` takes a quotation of one out of the bank's words for that transfer, in any order, case, accents and punctuation, and across lines.

Taking out every match was not safe: a payee called "Already Paid Ltd" would have hidden the bank's "Already paid", and been paid twice. So a quotation counts only if it has a word that a bank would not use of a copy. Names that the report gives in a field now follow that rule too.

**What is left.** If the quotation has no such word, as for a payee called just "Double", the same report can mean either thing, and a person decides. The list of a bank's words covers the main western European languages. Files that an older release drafted have no such record.

**Test.** `PayeesWordsTest`, which replaces the expected failure in `ReasonsTest`. That one gave `Reasons` no way to know the name.

**Cost.** One more small file for each payment file that has such a payee. It keeps that name on the share.
