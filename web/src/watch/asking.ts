// Asking several servers, any of which may be silent or may lie.
import { Invalid, Unreadable } from "../verify/wire.ts";
import { pause } from "./watch.ts";

/** How long a server has to itself before the next is asked too. */
const HEAD_START_MS = 1500;

/** How long the others are waited for, once one has answered. */
const GRACE_MS = 3000;

/** A false answer says more than silence does. */
function gravest(errors: unknown[]): unknown {
  const invalid = errors.filter((error) => error instanceof Invalid);
  return invalid.find((error) => !(error instanceof Unreadable)) ?? invalid[0] ?? errors[0];
}

/** The first good answer. The servers are asked in order, and only as many as it takes. */
export async function firstAnswer<S, T>(servers: S[], ask: (server: S) => Promise<T>): Promise<T> {
  const asked: Promise<T>[] = [];
  const stillWaiting = () => false;
  for (const server of servers) {
    const answer = ask(server);
    asked.push(answer);
    const answered = await Promise.race([
      Promise.any(asked).then(() => true, stillWaiting),
      answer.then(() => true, stillWaiting),
      pause(HEAD_START_MS).then(stillWaiting),
    ]);
    if (answered) break;
  }
  return Promise.any(asked).catch((all: AggregateError) => Promise.reject(gravest(all.errors)));
}

/** Every good answer that comes in time. There is at least one. */
export async function everyAnswer<S, T>(
  servers: S[],
  ask: (server: S) => Promise<T>,
): Promise<T[]> {
  const answers: T[] = [];
  const asked = servers.map(async (server) => answers.push(await ask(server)));
  await Promise.any(asked).catch((all: AggregateError) => Promise.reject(gravest(all.errors)));
  await Promise.race([Promise.allSettled(asked), pause(GRACE_MS)]);
  return [...answers];
}
