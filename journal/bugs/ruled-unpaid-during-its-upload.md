# A transfer was ruled unpaid while its file could still be sent

**Found by** independent testing of 0.5.0's connectors (`ruled-rejected-during-its-upload`, `ruled-transfer-stays-in-a-file-to-send`).

**How it showed.** An upload was slow, and the bank truly lacked the transfer. A person ruled it `rejected` and reissued it, and then both arrived. After a failed upload, `fetch` and `status` went on saying to send the copy, though one of its transfers had been ruled out.

**Cause.** `Rulings` looked for a file in the gateways' folders, and never at the notes in `maybe-sent`. A file's draft is deleted as its upload begins.

**Fix.** No unpaid ruling is taken while the file has a note, even with `--overrule-bank`. That alone left two ways round:

- A person deletes the note, rules, and leaves the copy. The gateway now answers the next word on that file with `ruled_on`, and `fetch` deletes the copy. If no gateway answers, `fetch` no longer advises sending it.
- `fetch` uploaded even if no gateway had heard that it would. It now tries ten times, and then leaves the file unsent.

A ruling writes its mark and then looks for a note. An upload writes its note and then looks for a mark. So of two that race through different gateways, at least one gives way.

**What remains.** A transport that never says `begun`, such as `fetch` without `--send`, answers for its files itself (K15). A person who deletes the note of a running upload has said that it has ended.

**Cost.** The start of an upload reads a mark for each of its transfers.

**Test.** `FetchingTest.noTransferIsRuledUnpaidWhileItsFileMayYetBeSent`, and the two after it.
