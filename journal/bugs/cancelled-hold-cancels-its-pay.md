# Cancelling a hold silently cancelled the `pay` that named it

**Found by** a month's work, done as a platform's engineer would.

**How it showed.** A file bank takes no holds, so `status` advised cancelling one. The payment that released it was then cancelled too, and was on no list.

**Cause.** One verdict served every kind of decision. It is right for one that takes money, and wrong for one that gives it. A barred `ref` did the same.

**Fix.** The log never cancels a `pay`. It stops it and lists it. See [A finished payout can need a person](../finished-and-listed.md).

**Cost.** A person must cancel it, and pay what is due under a new id.

**Test.** `FollowingRefsTest.aPaymentWhoseHoldEndedWithoutEffectGoesToAPerson` and `aPaymentWhoseRefIsBarredLaterGoesToAPerson`.
