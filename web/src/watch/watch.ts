// A watch's public routes. Nothing that it says is believed without the board's certificate.
import { base64 } from "@scure/base";
import { type Certificate, type Genesis, parseGenesis, readCertificate } from "../verify/board.ts";
import { parsePage } from "../verify/history.ts";
import { bytesOf, fieldsOf } from "../verify/saved.ts";
import { type Bytes, encodeNumber, parse, type Reader, versioned } from "../verify/wire.ts";

const TIMEOUT_MS = 15_000;
export const PAGE_ENTRIES = 1000;

/** The watch did not answer. Unlike `Invalid`, this says nothing against anyone. */
export class Unreachable extends Error {}

export function pause(ms: number): Promise<void> {
  return new Promise((resolve) => setTimeout(resolve, ms));
}

async function send(url: URL, body?: BodyInit): Promise<Response> {
  const response = await fetch(url, {
    method: body ? "POST" : "GET",
    body: body ?? null,
    signal: AbortSignal.timeout(TIMEOUT_MS),
  }).catch(() => undefined);
  if (!response?.ok)
    throw new Unreachable(
      response ? `the server answered ${response.status}` : "the server did not answer",
    );
  return response;
}

export class Watch {
  private constructor(
    private readonly origin: string,
    readonly genesis: Genesis,
  ) {}

  static async at(origin: string): Promise<Watch> {
    const reply = await send(new URL("/v1/genesis", origin));
    return new Watch(origin, parseGenesis(bytesOf(fieldsOf(await reply.json()).genesis)));
  }

  async json(path: string, request?: object): Promise<Record<string, unknown>> {
    const reply = await send(new URL(path, this.origin), request && JSON.stringify(request));
    return fieldsOf(await reply.json());
  }

  /** One of the board's binary calls, which the watch relays. */
  async askBoard<T>(
    call: string,
    request: Bytes[],
    read: (reader: Reader, certificate: Certificate) => T,
  ): Promise<T> {
    const anyHeight = encodeNumber(0);
    const reply = await send(
      new URL(`/board/v1/calls/${call}`, this.origin),
      new Uint8Array(versioned(anyHeight, ...request)),
    );
    return parse(new Uint8Array(await reply.arrayBuffer()), (reader) =>
      read(reader, readCertificate(reader, this.genesis)),
    );
  }

  certificate(): Promise<Certificate> {
    const withoutCheckpoints = Uint8Array.of(0);
    return this.askBoard("status", [withoutCheckpoints], (reader, certificate) => {
      reader.list(() => reader.text());
      return certificate;
    });
  }

  async page(
    lookupToken: Bytes,
    lane: number,
    fromOrdinal: number,
  ): Promise<ReturnType<typeof parsePage>> {
    const reply = await this.json("/v1/statements", {
      token: base64.encode(lookupToken),
      lane,
      from_ordinal: fromOrdinal,
      limit: PAGE_ENTRIES,
    });
    return parsePage(bytesOf(reply.page), this.genesis);
  }
}
