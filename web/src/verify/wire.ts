// The encoding of docs/formats.md.
import { concatBytes } from "@noble/hashes/utils.js";
import { base64 } from "@scure/base";

export type Bytes = Uint8Array;
export type Read<T> = (reader: Reader) => T;

const VERSION = 1;

/** Input that is malformed, forged or false. */
export class Invalid extends Error {}

/** What a person gave could not be read. That shows nothing against anybody. */
export class Unreadable extends Invalid {}

export function ensure(condition: unknown, otherwise: string): asserts condition {
  if (!condition) throw new Invalid(otherwise);
}

export function ensureReadable(condition: unknown, otherwise: string): asserts condition {
  if (!condition) throw new Unreadable(otherwise);
}

/** For a call that can fail only on what is no claim at all. */
export function orUnreadable<T>(call: () => T): T {
  try {
    return call();
  } catch (error) {
    throw error instanceof Invalid ? new Unreadable(error.message) : error;
  }
}

/** Runs a library call whose only way to fail is bad input. */
export function orInvalid<T>(call: () => T, otherwise: string): T {
  try {
    return call();
  } catch {
    throw new Invalid(otherwise);
  }
}

export function fromBase64(text: string, alphabet = base64): Bytes {
  return orInvalid(() => alphabet.decode(text), "the text is not base64");
}

export function same(one: Bytes, other: Bytes): boolean {
  return one.length === other.length && one.every((byte, at) => byte === other[at]);
}

export function encodeNumber(value: number): Bytes {
  const bytes: number[] = [];
  let rest = value;
  for (; rest >= 128; rest = Math.floor(rest / 128)) bytes.push((rest % 128) + 128);
  return Uint8Array.of(...bytes, rest);
}

export function versioned(...fields: Bytes[]): Bytes {
  return concatBytes(Uint8Array.of(VERSION), ...fields);
}

/** Reads the version, one value and nothing more. */
export function parse<T>(bytes: Bytes, read: Read<T>, version = VERSION): T {
  const reader = new Reader(bytes);
  ensure(reader.u8() === version, "this is in a format that this page does not know");
  const value = read(reader);
  ensure(reader.remaining === 0, "there are bytes after the end");
  return value;
}

/** A value with the bytes that it was read from, which are what gets hashed, signed or saved. */
export type Raw<T> = T & { readonly raw: Bytes };

export function withRaw<T extends object>(read: Read<T>): Read<Raw<T>> {
  return (reader) => {
    const start = reader.position;
    return { ...read(reader), raw: reader.bytes.subarray(start, reader.position) };
  };
}

export class Reader {
  position = 0;

  constructor(readonly bytes: Bytes) {}

  get remaining(): number {
    return this.bytes.length - this.position;
  }

  take(length: number): Bytes {
    ensure(length <= this.remaining, "the bytes end too soon");
    this.position += length;
    return this.bytes.subarray(this.position - length, this.position);
  }

  u8(): number {
    return this.take(1)[0] as number;
  }

  i64(): number {
    return inRange(this.take(8).reduce((sum, byte) => sum * 256 + byte, 0));
  }

  number(): number {
    let value = 0;
    for (let scale = 1; scale < 2 ** 56; scale *= 128) {
      const next = this.u8();
      value += (next % 128) * scale;
      if (next < 128) {
        ensure(next > 0 || scale === 1, "a number is padded");
        return inRange(value);
      }
    }
    throw new Invalid("a number is out of range");
  }

  hash(): Bytes {
    return this.take(32);
  }

  signature(): Bytes {
    return this.take(64);
  }

  sized(): Bytes {
    return this.take(this.number());
  }

  text(): string {
    const bytes = this.sized();
    const decoder = new TextDecoder("utf-8", { fatal: true, ignoreBOM: true });
    return orInvalid(() => decoder.decode(bytes), "text is not UTF-8");
  }

  choice<T>(options: readonly T[]): T {
    const option = options[this.u8()];
    ensure(option !== undefined, "a kind is unknown");
    return option;
  }

  optional<T>(read: Read<T>): T | undefined {
    return this.choice([false, true]) ? read(this) : undefined;
  }

  list<T>(read: Read<T>): T[] {
    const count = this.number();
    ensure(count <= this.remaining, "the bytes end too soon");
    return Array.from({ length: count }, () => read(this));
  }

  hashes(): Bytes[] {
    return this.list(() => this.hash());
  }
}

function inRange(value: number): number {
  ensure(Number.isSafeInteger(value), "a number is out of range");
  return value;
}
