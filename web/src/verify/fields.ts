// JSON from a file or a server, whose shape is not yet known.
import { type Bytes, ensure, fromBase64 } from "./wire.ts";

export type Fields = Record<string, unknown>;

export function isFields(value: unknown): value is Fields {
  return typeof value === "object" && value !== null && !Array.isArray(value);
}

export function fieldsOf(value: unknown): Fields {
  ensure(isFields(value), "the data is not in the expected form");
  return value;
}

export function itemsOf(value: unknown): unknown[] {
  ensure(Array.isArray(value), "the data is not in the expected form");
  return value;
}

export function listOf(value: unknown): Fields[] {
  return itemsOf(value).map(fieldsOf);
}

export function bytesOf(value: unknown): Bytes {
  ensure(typeof value === "string", "the data is not in the expected form");
  return fromBase64(value);
}

declare global {
  interface JSON {
    rawJSON(text: string): object;
  }
}

/** A whole number for `JSON.stringify`, with every digit however large it is. */
export function exactly(value: bigint): number | object {
  return Number.isSafeInteger(Number(value)) ? Number(value) : JSON.rawJSON(String(value));
}

/** Reads JSON, and gives its whole numbers as `exactly` does. */
export function parseExactly(text: string): unknown {
  return JSON.parse(text, (_, value: unknown, read?: { source?: string }) =>
    Number.isInteger(value) && !Number.isSafeInteger(value)
      ? JSON.rawJSON(read?.source ?? "")
      : value,
  );
}
