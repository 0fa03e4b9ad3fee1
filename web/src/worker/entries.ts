// The list of decisions, with its search, dates, totals and export.
import { type Entry, outcomeOf, returnedOf } from "../verify/history.ts";
import { type Statement, type Verdict, verdictOn } from "../verify/statement.ts";
import { button, byId, type Child, download, element, fill } from "../view/dom.ts";
import { accountOf, count, datedName, day, entryWords, KINDS, money, when } from "../view/words.ts";
import { csvOf } from "./csv.ts";
import { folded, prints } from "./search.ts";
import { Catalogue, type Filter } from "./selection.ts";
import { totalsView } from "./totals.ts";

const ROWS_A_STEP = 50;

/** With more entries than this, the search is open from the start. */
const SHORT_LIST = 20;

/** Their labels need no explaining. */
const PLAIN_OUTCOMES = ["paid", "unknown"];

function typedFilter(): Filter {
  const [words = "", from = "", to = ""] = ["search", "from", "to"].map(
    (id) => byId<HTMLInputElement>(id).value,
  );
  return { words, from, to };
}

export class EntryList {
  private readonly catalogue: Catalogue;
  private readonly verdicts: Verdict[];
  private readonly printed = new Map<Entry, string>();
  private readonly hasSeveralAccounts: boolean;
  private selected: Entry[] = [];
  private drawn = 0;

  constructor(statement: Statement, ...others: Statement[]) {
    this.catalogue = new Catalogue(statement, ...others);
    this.verdicts = [statement, ...others].map(verdictOn);
    const { entries } = this.catalogue;
    const accounts = [statement, ...others].flatMap((each) => accountOf(each) ?? []);
    this.hasSeveralAccounts = accounts.length > 1;
    fill(
      byId("account"),
      accounts.length > 0 && `Account${this.hasSeveralAccounts ? "s" : ""} ${accounts.join(", ")}`,
    );
    byId("find").hidden = entries.length === 0;
    byId<HTMLDetailsElement>("find").open ||= entries.length > SHORT_LIST;
    this.filter();
  }

  /** Shows what the search and the dates select. */
  filter(): void {
    const filter = typedFilter();
    const terms = [
      filter.words.trim() && `with “${filter.words.trim()}”`,
      filter.from && `from ${day(filter.from)}`,
      filter.to && `to ${day(filter.to)}`,
    ];
    this.select(this.found(filter), terms.filter(Boolean).join(" "));
  }

  drawMore(rows = ROWS_A_STEP): void {
    const more = document.createDocumentFragment();
    for (const entry of this.selected.slice(this.drawn, this.drawn + rows))
      more.append(this.row(entry));
    this.drawn += more.childElementCount;
    byId("entries").append(more);
    byId("more").hidden = this.drawn === this.selected.length;
    fill(byId("more"), `Show more (${(this.selected.length - this.drawn).toLocaleString()} left)`);
  }

  /** Shows one entry, with those that belong with it. */
  showRow(entry: Entry): void {
    this.select(this.catalogue.thread(entry), `for ${this.catalogue.referenceOf(entry)}`);
    byId("selection").focus();
  }

  saveCsv(): void {
    download(datedName("csv"), "text/csv", csvOf(this.catalogue, this.selected));
  }

  /**
   * The rest of a row's words count only if nothing else is found. Otherwise "hold" would list,
   * and add up, each payment that is "Followed by 1 hold".
   */
  private found(filter: Filter): Entry[] {
    const matching = this.catalogue.matching(filter);
    return matching.length > 0
      ? matching
      : this.catalogue.inPeriod(filter).filter((entry) => prints(this.textOf(entry), filter.words));
  }

  private textOf(entry: Entry): string {
    const text =
      this.printed.get(entry) ??
      folded(
        [...this.row(entry).children]
          .map((part) => part.textContent)
          .join(" ")
          .replaceAll("\n", " "),
      );
    this.printed.set(entry, text);
    return text;
  }

  private select(entries: Entry[], terms: string): void {
    this.selected = entries;
    this.drawn = 0;
    const all = count(this.catalogue.entries.length, "decision");
    const showAll = button("Show all", () => {
      byId<HTMLFormElement>("filter").reset();
      this.filter();
    });
    if (terms)
      fill(
        byId("selection"),
        element(
          "span",
          "",
          `${entries.length.toLocaleString()} of ${all}, `,
          element("bdi", "", terms),
        ),
        showAll,
      );
    else fill(byId("selection"), entries.length > 0 ? `${all}, newest first` : this.whyEmpty());
    byId("hint").hidden = !terms || entries.length > 0;
    fill(
      byId("totals"),
      ...totalsView(
        entries,
        this.catalogue,
        Boolean(terms),
        (entry) =>
          entry.opened?.decision.kind === "clawback" &&
          outcomeOf(entry) === "recorded" &&
          this.catalogue.followed(entry)?.opened?.decision.kind === "hold",
      ),
    );
    fill(byId("csv"), terms ? "Save these as CSV" : "Save as CSV");
    byId("csv").hidden = entries.length === 0;
    fill(byId("entries"));
    this.drawMore();
  }

  private whyEmpty(): string {
    return this.verdicts.every(({ whole }) => whole)
      ? "Nothing is recorded for this account. If you expected pay, ask the platform which bank and account it pays you at, and whether this link is for that account."
      : "No decision about this account could be shown.";
  }

  private row(entry: Entry): HTMLElement {
    const decision = entry.opened?.decision;
    const outcome = outcomeOf(entry);
    const words = entryWords(entry);
    return element(
      "li",
      `${decision?.kind ?? "unreadable"} ${outcome}`,
      element("span", "kind", decision ? KINDS[decision.kind] : "Unreadable"),
      element("span", "amount", decision && money(decision.amount_minor, decision.currency)),
      // bdi keeps a reason's right-to-left marks from reordering the amounts around it.
      !!decision?.reason && element("bdi", "reason", decision.reason),
      element(
        "span",
        "fate",
        element("strong", `outcome ${words.tone}`, words.label),
        (!PLAIN_OUTCOMES.includes(outcome) || returnedOf(entry) > 0 || !!entry.outside) &&
          ` ${words.meaning}`,
      ),
      this.verdicts.some(({ uncounted }) => uncounted.has(entry)) &&
        element("strong", "fault", "The operator left this out of your count."),
      this.verdicts.some(({ misnumbered }) => misnumbered.has(entry)) &&
        element(
          "strong",
          "fault",
          "The operator gave this a number that it had already used, or a false one, which can hide it.",
        ),
      ...this.relations(entry),
      this.hasSeveralAccounts &&
        decision &&
        element("span", "detail", `${decision.account} at ${decision.bank}`),
      element(
        "span",
        "detail",
        `${when(entry.window.sealedUtcMs)} · `,
        element("span", "reference", this.catalogue.referenceOf(entry)),
      ),
    );
  }

  private relations(entry: Entry): Child[] {
    const { ref, replaces } = entry.opened?.decision ?? {};
    const [replaced, successor] = [this.catalogue.replaced(entry), this.catalogue.successor(entry)];
    const followed = this.catalogue.followed(entry)?.opened?.decision;
    const followers = this.catalogue.followers(entry);
    const toThread = (label: string) => {
      const link = button(label, () => {
        this.select(this.catalogue.thread(entry), "that belong together");
        byId("selection").focus();
      });
      link.className = "related";
      return link;
    };
    return [
      followed &&
        toThread(
          `Follows the ${KINDS[followed.kind].toLowerCase()} of ${money(followed.amount_minor, followed.currency)}`,
        ),
      !!ref && !followed && absent("Follows", ref),
      replaced && toThread(`Replaces ${this.catalogue.referenceOf(replaced)}`),
      !!replaces && !replaced && absent("Replaces", replaces),
      successor && toThread(`Replaced by ${this.catalogue.referenceOf(successor)}`),
      followers.length > 0 && toThread(`Followed by ${kindsIn(followers)}`),
    ];
  }
}

function absent(verb: string, id: string): HTMLElement {
  return element(
    "span",
    "detail",
    `${verb} “`,
    element("bdi", "", id),
    "”, which is not in this statement.",
  );
}

function kindsIn(entries: Entry[]): string {
  return Object.entries(KINDS)
    .flatMap(([kind, label]) => {
      const found = entries.filter((entry) => entry.opened?.decision.kind === kind).length;
      return found > 0 ? count(found, kind === "pay" ? "payment" : label.toLowerCase()) : [];
    })
    .join(" and ");
}
