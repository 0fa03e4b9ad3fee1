// Which entries the list shows: by words, by dates, or as one payment with what follows it.
import { type Genesis, referenceOf } from "../verify/board.ts";
import type { Entry } from "../verify/history.ts";
import type { Held } from "../verify/holds.ts";
import { entriesOf, heldAtMostIn, type Statement } from "../verify/statement.ts";
import { entryWords, KINDS, localDate, money, when } from "../view/words.ts";
import { folded, readSearch, type Searched } from "./search.ts";

export interface Filter {
  words: string;
  /** Days on the device's calendar, as `2027-01-31`. Both are included, and either may be empty. */
  from: string;
  to: string;
}

export class Catalogue {
  /** Newest first. */
  readonly entries: Entry[];
  readonly heldAtMost: Held[];
  private readonly genesis: Genesis;
  private readonly byId = new Map<string, Entry>();
  private readonly byRef = new Map<string, Entry[]>();
  private readonly byReplaced = new Map<string, Entry>();
  private readonly searched = new Map<Entry, Searched>();

  constructor(statement: Statement, ...others: Statement[]) {
    this.genesis = statement.genesis;
    this.entries = entriesOf(statement, ...others).reverse();
    this.heldAtMost = heldAtMostIn(statement, ...others);
    for (const entry of this.entries) {
      const decision = entry.opened?.decision;
      if (decision) this.byId.set(decision.id, entry);
      if (decision?.replaces) this.byReplaced.set(decision.replaces, entry);
      if (decision?.ref)
        this.byRef.set(decision.ref, [entry, ...(this.byRef.get(decision.ref) ?? [])]);
    }
  }

  referenceOf(entry: Entry): string {
    return referenceOf(this.genesis, entry.window.lane, entry.leaf.slot);
  }

  /** The entry that this one's `ref` names. */
  followed(entry: Entry): Entry | undefined {
    const ref = entry.opened?.decision.ref;
    return ref ? this.byId.get(ref) : undefined;
  }

  followers(entry: Entry): Entry[] {
    return (entry.opened && this.byRef.get(entry.opened.decision.id)) ?? [];
  }

  replaced(entry: Entry): Entry | undefined {
    const id = entry.opened?.decision.replaces;
    return id ? this.byId.get(id) : undefined;
  }

  successor(entry: Entry): Entry | undefined {
    return entry.opened && this.byReplaced.get(entry.opened.decision.id);
  }

  /** Every entry that is joined to this one by `ref` or `replaces`, however indirectly. */
  thread(entry: Entry): Entry[] {
    const joined = new Set([entry]);
    for (const member of joined)
      for (const next of [
        this.followed(member) ?? [],
        this.replaced(member) ?? [],
        this.successor(member) ?? [],
        this.followers(member),
      ].flat())
        joined.add(next);
    return this.entries.filter((each) => joined.has(each));
  }

  /** Those sealed on the filter's days. */
  inPeriod({ from, to }: Filter): Entry[] {
    const first = from ? new Date(`${from}T00:00:00`).getTime() : -Infinity;
    const last = to ? new Date(`${to}T23:59:59.999`).getTime() : Infinity;
    return this.entries.filter(
      ({ window }) => !(window.sealedUtcMs < first || window.sealedUtcMs > last),
    );
  }

  matching(filter: Filter): Entry[] {
    if (!filter.words.trim()) return this.inPeriod(filter);
    const fits = readSearch(filter.words);
    return this.inPeriod(filter).filter((entry) => fits(this.searchedOf(entry)));
  }

  private searchedOf(entry: Entry): Searched {
    const decision = entry.opened?.decision;
    const { sealedUtcMs } = entry.window;
    const searched = this.searched.get(entry) ?? {
      text: folded(this.searchable(entry).join("\n")),
      figures: folded(
        `${decision ? money(decision.amount_minor, decision.currency) : ""}\n${when(sealedUtcMs)}`,
      ),
      day: localDate(sealedUtcMs),
      decision,
    };
    this.searched.set(entry, searched);
    return searched;
  }

  private searchable(entry: Entry): (string | undefined)[] {
    const decision = entry.opened?.decision;
    if (!decision) return ["unreadable", this.referenceOf(entry)];
    return [
      KINDS[decision.kind],
      entryWords(entry).label,
      decision.currency,
      decision.reason,
      decision.id,
      decision.ref,
      decision.replaces,
      decision.descriptor,
      decision.payee_name,
      this.referenceOf(entry),
    ];
  }
}
