// The digest by which a link names its watches, so that no one watch can choose the others.
import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, hexToBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { base64urlnopad } from "@scure/base";
import { hashIn } from "./crypto.ts";
import { type Fields, listOf } from "./fields.ts";

const DIGEST_BYTES = 16;

/** Covers all that `readTrust` takes from the file's nodes. */
export function digestOfWatches(file: Fields): string {
  const rows = listOf(file.nodes ?? []).flatMap(({ role, party, key, url }) => {
    if (role === "watch") return [[role, party, key, url]];
    return role === "log" || role === "ledger" ? [[role, party]] : [];
  });
  const hashes = rows.map((row) =>
    bytesToHex(hashIn("listed_node", ...row.map((text) => sha256(utf8ToBytes(String(text)))))),
  );
  const whole = hashIn("watch_list", ...[...new Set(hashes)].sort().map(hexToBytes));
  return base64urlnopad.encode(whole.subarray(0, DIGEST_BYTES));
}
