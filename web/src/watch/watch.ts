// A watch's public routes. Nothing that it says is believed without a signature.
import {
  type Certificate,
  type Genesis,
  parseCertificate,
  readCertificate,
} from "../verify/board.ts";
import { type CertifiedConviction, readCertifiedConviction } from "../verify/conviction.ts";
import { bytesOf, type Fields, fieldsOf } from "../verify/fields.ts";
import { ensureCurrent } from "../verify/moment.ts";
import { readTrust, type Trust } from "../verify/trust.ts";
import {
  type Bytes,
  encodeNumber,
  ensure,
  Invalid,
  orInvalid,
  orUnreadable,
  parse,
  type Reader,
  versioned,
} from "../verify/wire.ts";

const TIMEOUT_MS = 15_000;
const BUSY = 429;
const WAITS_WHEN_BUSY_MS = [250, 500, 1000, 2000];
const CONVICTIONS_A_CALL = 200;
const CONVICTIONS_IN_FIRST_CALL = 25;
const CONVICTIONS_PATIENCE_MS = 10_000;
/** Even a slow link carries more than five a second. A watch that drips them loses its turn. */
const PATIENCE_FOR_EACH_CONVICTION_MS = 200;
/** They are all held in memory, so a longer list gets no more time. */
const MOST_CONVICTIONS_AWAITED = 100_000;

/** The watch did not answer. Unlike `Invalid`, this says nothing against anyone. */
export class Unreachable extends Error {
  /** @param status is the HTTP status, if the browser was let see one */
  constructor(readonly status?: number) {
    super(status ? `the server answered ${status}` : "the server did not answer");
  }
}

/** Turns a watch's silence or falsehood into no answer. Anything else is a fault of the page. */
export function noAnswer(error: unknown): undefined {
  if (error instanceof Unreachable || error instanceof Invalid) return undefined;
  throw error;
}

export function pause(ms: number): Promise<void> {
  return new Promise((resolve) => setTimeout(resolve, ms));
}

/** A watch gives each address a share, and many phones can be behind one address. */
async function send(url: URL, body?: BodyInit): Promise<Bytes> {
  for (const waitMs of WAITS_WHEN_BUSY_MS) {
    try {
      return await sendOnce(url, body);
    } catch (error) {
      if (!(error instanceof Unreachable && error.status === BUSY)) throw error;
    }
    await pause(waitMs);
  }
  return sendOnce(url, body);
}

async function sendOnce(url: URL, body?: BodyInit): Promise<Bytes> {
  let response: Response | undefined;
  try {
    response = await fetch(url, {
      method: body ? "POST" : "GET",
      body: body ?? null,
      signal: AbortSignal.timeout(TIMEOUT_MS),
    });
    if (response.ok) return new Uint8Array(await response.arrayBuffer());
  } catch {
    throw new Unreachable();
  }
  throw new Unreachable(response.status);
}

async function sendJson(url: URL, request?: object): Promise<Fields> {
  const text = new TextDecoder().decode(await send(url, request && JSON.stringify(request)));
  // A network's sign-in page can stand in for any watch.
  return orUnreadable(() => fieldsOf(orInvalid(() => JSON.parse(text), "the reply is not JSON")));
}

/** A watch that is not yet upgraded serves the genesis alone. */
export async function fetchTrust(origin: string): Promise<Trust> {
  return readTrust(
    await sendJson(new URL("/trust.json", origin)).catch(() =>
      sendJson(new URL("/v1/genesis", origin)),
    ),
  );
}

export class Watch {
  /** @param wanted once it is aborted, nothing more is sent */
  constructor(
    readonly origin: string,
    readonly genesis: Genesis,
    private readonly wanted?: AbortSignal,
  ) {}

  json(path: string, request?: object): Promise<Fields> {
    return sendJson(this.urlOf(path), request);
  }

  certificate(): Promise<Certificate> {
    const withoutCheckpoints = Uint8Array.of(0);
    return this.askBoard("status", [withoutCheckpoints], (reader, certificate) => {
      reader.list(() => reader.text());
      return certificate;
    });
  }

  /** The newest certificate that the watch holds, which is all there is while the board is down. */
  async lastCertificate(): Promise<Certificate> {
    const { last_certificate } = await this.json("/v1/parties");
    if (!last_certificate) throw new Unreachable();
    return ensureCurrent(parseCertificate(bytesOf(last_certificate), this.genesis), this.genesis);
  }

  /** The convictions numbered from `from` up to `to`, with none left out. */
  async convictions(from: number, to: number): Promise<CertifiedConviction[]> {
    const found: CertifiedConviction[] = [];
    const eachMs = to <= MOST_CONVICTIONS_AWAITED ? PATIENCE_FOR_EACH_CONVICTION_MS : 0;
    const started = performance.now();
    let most = CONVICTIONS_IN_FIRST_CALL;
    for (let next = from; next < to; next = from + found.length) {
      const asked = performance.now();
      if (asked - started > CONVICTIONS_PATIENCE_MS + found.length * eachMs)
        throw new Unreachable();
      const page = await this.convictionsFrom(next, Math.min(most, to - next));
      if (performance.now() - asked < TIMEOUT_MS / 5) most = Math.min(2 * most, CONVICTIONS_A_CALL);
      // A board node that is a block behind has not heard of the newest one.
      if (page.length === 0) throw new Unreachable();
      found.push(...page);
    }
    return found;
  }

  /** One page of them, which is empty if the board has no more. */
  async convictionsFrom(first: number, most = Infinity): Promise<CertifiedConviction[]> {
    const asked = [0, first, Math.min(most, CONVICTIONS_A_CALL)].map(encodeNumber);
    const page = await this.askBoard("convictions", asked, (reader, certificate) =>
      reader.list(() => ({
        certificate,
        proven: readCertifiedConviction(reader, certificate.status),
      })),
    );
    ensure(
      page.every(({ proven }, at) => proven.index === first + at),
      "a conviction was left out",
    );
    return page;
  }

  /** One of the board's binary calls, which the watch relays. */
  private async askBoard<T>(
    call: string,
    request: Bytes[],
    read: (reader: Reader, certificate: Certificate) => T,
  ): Promise<T> {
    const anyHeight = encodeNumber(0);
    const reply = await send(
      this.urlOf(`/board/v1/calls/${call}`),
      new Uint8Array(versioned(anyHeight, ...request)),
    );
    return parse(reply, (reader) =>
      read(reader, ensureCurrent(readCertificate(reader, this.genesis), this.genesis)),
    );
  }

  private urlOf(path: string): URL {
    this.wanted?.throwIfAborted();
    return new URL(path, this.origin);
  }
}
