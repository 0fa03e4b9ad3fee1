// A real cluster for the browser tests, driven through the `tallyway` command.
import { execFileSync, spawnSync } from "node:child_process";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join, resolve } from "node:path";

const LAUNCHER = resolve("../tallyway");
const PORT = process.env.TALLYWAY_WEB_TEST_PORT ?? "9000";

export class Cluster {
  readonly scratch = mkdtempSync(join(tmpdir(), "tallyway-web-"));
  readonly dir = join(this.scratch, "cluster");
  private decided = 0;

  up(): void {
    this.run("up", "--port", PORT, "--crooked");
  }

  run(...args: string[]): string {
    return execFileSync(LAUNCHER, [...args, "--dir", this.dir], {
      encoding: "utf8",
      maxBuffer: 1 << 26,
    });
  }

  /** Returns the receipts, once they are sealed. */
  decide(account: string, decisions: object[]): string[] {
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
    const issued = this.run("decide", this.write("decisions.jsonl", lines.join("\n")));
    this.run("prove", this.write("receipts.jsonl", issued));
    return issued
      .trim()
      .split("\n")
      .map((line) => JSON.parse(line).receipt);
  }

  link(account: string): string {
    return this.run("passbook", "--bank", "bank-3", "--account", account, "--link").trim();
  }

  async arm(cheat: string, id: string): Promise<void> {
    const { tokens, nodes } = JSON.parse(readFileSync(join(this.dir, "cluster.json"), "utf8"));
    const log = nodes.find((node: { role: string }) => node.role === "log");
    const reply = await fetch(`${log.url}/v1/faults`, {
      method: "POST",
      headers: { authorization: `Bearer ${tokens.sandbox}` },
      body: JSON.stringify({ cheat, id }),
    });
    if (!reply.ok) throw new Error(await reply.text());
  }

  write(name: string, content: string): string {
    writeFileSync(join(this.scratch, name), content);
    return join(this.scratch, name);
  }

  close(): void {
    spawnSync(LAUNCHER, ["down", "--dir", this.dir]);
    rmSync(this.scratch, { recursive: true, force: true });
  }
}
