// A real cluster for the browser tests, driven through the `tallyway` command.
import { execFile, spawnSync } from "node:child_process";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join, resolve } from "node:path";
import { setTimeout as pause } from "node:timers/promises";
import { promisify } from "node:util";

const LAUNCHER = resolve("../tallyway");
const PORT = process.env.TALLYWAY_WEB_TEST_PORT ?? "9000";
const PATIENCE_MS = 120_000;

export interface LocalNode {
  name: string;
  role: string;
  url: string;
  pid: number;
}

/** Empty while the node declines to answer. */
interface BoardStatus {
  standing?: string;
  time_ms?: number;
  convictions?: number;
  lanes?: { reserved_windows: number; sealed_windows: number; decisions: number }[];
}

export async function until(what: string, holds: () => Promise<boolean>): Promise<void> {
  for (const deadline = Date.now() + PATIENCE_MS; !(await holds()); await pause(100))
    if (Date.now() > deadline) throw new Error(`gave up waiting until ${what}`);
}

export class Cluster {
  readonly scratch = mkdtempSync(join(tmpdir(), "tallyway-web-"));
  readonly dir = join(this.scratch, "cluster");
  readonly trustFile = join(this.dir, "trust.json");
  private decided = 0;

  async up(...options: string[]): Promise<void> {
    await this.run("up", "--port", PORT, "--gateways", "1", ...options);
  }

  run(...args: string[]): Promise<string> {
    return this.launch(...args, "--dir", this.dir);
  }

  /** The same for one who has no folder of the cluster. */
  async launch(...args: string[]): Promise<string> {
    const done = await promisify(execFile)(LAUNCHER, args, {
      maxBuffer: 1 << 26,
    });
    return done.stdout;
  }

  /** Returns the receipts at once. */
  async issue(account: string, decisions: object[]): Promise<string[]> {
    const lines = decisions.map((fields) =>
      JSON.stringify({
        id: `web-${this.decided++}`,
        worker: "w-1",
        kind: "pay",
        amount_minor: 100,
        currency: "EUR",
        bank: "bank-3",
        account,
        ...fields,
      }),
    );
    const issued = await this.run("decide", this.write("decisions.jsonl", lines.join("\n")));
    return issued
      .trim()
      .split("\n")
      .map((line) => JSON.parse(line).receipt);
  }

  /** Returns the receipts, once they are sealed. */
  async decide(account: string, decisions: object[]): Promise<string[]> {
    const receipts = await this.issue(account, decisions);
    await this.present("prove", receipts);
    return receipts;
  }

  present(command: "pay" | "cancel" | "prove", receipts: (string | undefined)[]): Promise<string> {
    const lines = receipts.map((receipt) => JSON.stringify({ receipt }));
    return this.run(command, this.write("receipts.jsonl", lines.join("\n")));
  }

  async link(account: string): Promise<string> {
    return (await this.run("passbook", "--bank", "bank-3", "--account", account, "--link")).trim();
  }

  /** One worker's link. An IBAN with no bank is covered at every bank. */
  async jointLink(...accounts: [account: string, bank?: string][]): Promise<string> {
    const rows = accounts.map(([account, bank = ""]) => `w-1,${account},${bank}\n`);
    const table = this.write("workers.csv", `worker,account,bank\n${rows.join("")}`);
    return JSON.parse(await this.run("passbooks", table, "--json")).link;
  }

  nodes(role: string): LocalNode[] {
    return this.listing().nodes.filter((node: LocalNode) => node.role === role);
  }

  /** The nodes take connections and answer nothing for as long as `work` runs. */
  async whileFrozen(nodes: LocalNode[], work: () => Promise<void>): Promise<void> {
    for (const { pid } of nodes) process.kill(pid, "SIGSTOP");
    try {
      await work();
    } finally {
      for (const { pid } of nodes) process.kill(pid, "SIGCONT");
    }
  }

  async kill(nodes: LocalNode[]): Promise<void> {
    for (const { pid } of nodes) process.kill(pid, "SIGKILL");
    for (const { name, url } of nodes)
      await until(`${name} is gone`, () =>
        fetch(`${url}/health`).then(
          () => false,
          () => true,
        ),
      );
  }

  async arm(cheat: string, id: string): Promise<void> {
    const reply = await fetch(`${this.nodes("log")[0]?.url}/v1/faults`, {
      method: "POST",
      headers: { authorization: `Bearer ${this.listing().tokens.sandbox}` },
      body: JSON.stringify({ cheat, id }),
    });
    if (!reply.ok) throw new Error(await reply.text());
  }

  async status(): Promise<BoardStatus> {
    return (await fetch(`${this.nodes("board")[0]?.url}/v1/status`)).json();
  }

  /** Waits for the seal of every window that is reserved now. */
  async untilSealed(): Promise<void> {
    let reserved: number | undefined;
    await until("the open windows are sealed", async () => {
      const [lane] = (await this.status()).lanes ?? [];
      reserved ??= lane?.reserved_windows;
      return !!lane && lane.sealed_windows >= (reserved ?? Infinity);
    });
  }

  async untilSuspended(): Promise<void> {
    await until(
      "the operator is suspended",
      async () => (await this.status()).standing === "suspended",
    );
  }

  /** The board takes a new bond once the log has sealed what it owes. */
  async postBond(): Promise<void> {
    await until("a new bond is posted", () =>
      this.run("bond", "post").then(
        () => true,
        () => false,
      ),
    );
  }

  write(name: string, content: string): string {
    writeFileSync(join(this.scratch, name), content);
    return join(this.scratch, name);
  }

  close(): void {
    spawnSync(LAUNCHER, ["down", "--no-seal", "--dir", this.dir]);
    rmSync(this.scratch, { recursive: true, force: true });
  }

  private listing() {
    return JSON.parse(readFileSync(join(this.dir, "cluster.json"), "utf8"));
  }
}
