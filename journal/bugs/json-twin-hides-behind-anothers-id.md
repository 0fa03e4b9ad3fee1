# A JSON twin passed behind another worker's id

**Found by** independent testing of the check of JSON lines, on real processes.

**How it showed.** One worker had `k7qx`, and another `K7qx`. The second's line came again as `K7QX`, and was paid.

**Cause.** The log named the first logged twin, which was another person's, and the command cleared the row by it.

**Fix.** The log names a twin only if nothing else matches. A row with no named twin is refused.

**Cost.** A line that is like two other people's ids needs `--exact-ids`.

**Test.** `RespeltIdsTest.anotherPersonsIdIsNotNamedInPlaceOfTheRowsOwnTwin`.
