# A query's value was cut at a semicolon, or its letters changed

**Found by** reading the product against [what it relies on](../outside-assumptions-of-0.3.0.md).

**How it showed.** A handler was given `pay` for `pay;17`, and other letters for `Zoë`, if the caller had not escaped them. So a search could miss a worker, and a reason be recorded in part. The Java client escapes both.

**Cause.** Netty's decoder takes a semicolon for `&`, and each unescaped byte for a character.

**Fix.** Only `&` separates, and unescaped bytes are UTF-8.

**Cost.** A caller that separated parameters by semicolons, which no page offered, must use `&`.

**Test.** `Http1Test.aQueryKeepsTextThatItsSenderDidNotEscape`.
