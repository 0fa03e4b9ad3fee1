// The one verdict at the top of the page. Everything that the page knows goes into it.
import { type Entry, type Gap, outcomeOf } from "../verify/history.ts";
import { type JointVerdict, jointVerdictOn } from "../verify/joint.ts";
import { asOfMs, entriesOf, type Statement, type Verdict, verdictOn } from "../verify/statement.ts";
import { Invalid, Unreadable } from "../verify/wire.ts";
import { type Child, card, element } from "../view/dom.ts";
import { standingOf } from "../view/standing.ts";
import { accountOf, byCaveat, count, describe, outcomeWords, when } from "../view/words.ts";
import { Unreachable } from "../watch/watch.ts";
import { isOutOfDate, type Opened, statementsIn } from "./open.ts";

const NOT_COMPLETE = "This statement is not complete";

const LACKS_BANKS =
  "The platform has added a bank since your link was made, and whatever it paid you there would not show. Ask it for a new link.";

const GRAVEST_FIRST = ["bad", "warn", "good"];

/** A joint statement is complete only if each part is. Otherwise its gravest part speaks for it. */
export function jointVerdictCard(parts: Opened[], action: () => Child): Child {
  const statements = statementsIn(parts);
  const joint = jointVerdictOn(statements, parts[0]?.trust.banks ?? []);
  const cards = parts.flatMap((part) => {
    const { statement } = part;
    if (!statement) return [];
    const made = verdictCard(statement, part, action(), statements, joint);
    const rank = GRAVEST_FIRST.findIndex((tone) => made.classList.contains(tone));
    return { made, rank, statement, isWhole: verdictOn(statement).complete };
  });
  const [gravest] = cards.sort((a, b) => a.rank - b.rank || +a.isWhole - +b.isWhole);
  const lacking = cards.filter(({ isWhole }) => !isWhole).length;
  if (gravest && cards.length > 1 && (lacking > 0 || gravest.rank === 0))
    gravest.made.firstElementChild?.after(
      element(
        "p",
        "",
        `This concerns ${accountOf(gravest.statement) ?? "one of your passbooks"}. Complete: ${cards.length - lacking} of your ${cards.length} passbooks.`,
      ),
    );
  return gravest?.made;
}

/** @param all the parts of the joint statement to which it belongs */
function verdictCard(
  statement: Statement,
  opened: Opened,
  action: Child,
  all: Statement[],
  joint: JointVerdict,
): HTMLElement {
  const verdict = verdictOn(statement);
  const { record } = opened;
  const entries = entriesOf(...all);
  const asOf = when(Math.min(...all.map((each) => asOfMs(each))));
  const wrongs = wrongsIn(verdict, opened);
  const holes = [...holesIn(statement, verdict), ...holesBetweenParts(joint)];
  const rest = [
    verdict.later > 0 &&
      `${count(verdict.later, "decision")} from after that time ${verdict.later === 1 ? "is" : "are"} listed too, and others may be absent.`,
    ...unpaidIn(entries, statement),
    ...byCaveat(entries).map(
      ([words, some]) =>
        `${count(some.length, "decision")} ${some[0]?.outside === "mirror" ? "went" : "stood"} ${words}.`,
    ),
    recordText(verdict, opened),
    action,
  ];
  if (verdict.signedByLeavers)
    return card(
      "warn",
      "This statement is too old to check",
      "Nearly all of the keys that signed it have since left the board, so it cannot be told from a forgery. Open your link to get a new one.",
    );
  const old = isOutOfDate(opened);
  const oldText = record?.boardSilent
    ? "The board is not answering, so later decisions would not show."
    : record
      ? "Later decisions would not show. Check again. If it stays so, check your phone's clock."
      : "Later decisions and returns would not show. Open your link to get a new one.";
  if (wrongs.length > 0) {
    const listed =
      holes.length > 0
        ? `${NOT_COMPLETE}.`
        : `What was sealed about your account up to ${asOf} is listed below.`;
    return card(
      "bad",
      "The operator broke the rules on your account",
      ...wrongs,
      listed,
      ...holes,
      old && oldText,
      ...rest,
    );
  }
  if (verdict.unfetched.length > 0 && verdict.missing.length === 0)
    return card(
      "warn",
      "This statement could not be loaded in full",
      "No watch answered for part of it, so the list and its totals are partial. That says nothing against the operator. Check your connection.",
      action,
    );
  if (!verdict.whole || statement.unlistedSigner || joint.unsized || joint.lacksPartsOf)
    return card("warn", NOT_COMPLETE, ...holes, old && oldText, ...rest);
  if (old && statement.version > 1)
    return card(
      "warn",
      "This statement is out of date",
      `It goes up to ${asOf}. ${oldText}`,
      ...rest,
    );
  // A file of the first version never has a census.
  if (statement.version === 1)
    return card(
      "warn",
      "Verified, but no watch confirmed it",
      `It matches the operator's own count of your decisions as of ${asOf}. Only a watch can show that none was hidden from that count.`,
      ...rest,
    );
  const scope =
    all.length > 1
      ? `your accounts, under all ${all.length} passbooks`
      : "this one account, at this one bank";
  const listed =
    entries.length > 0
      ? `This is every decision sealed about ${scope}, as of ${asOf}.`
      : `No decision was sealed about ${scope}, as of ${asOf}.`;
  if (opened.watchesUnproven)
    return card(
      "warn",
      "Verified, but on one watch's word",
      "Your link does not confirm that watch's list of the other watches, so it could be hiding a decision. Choose trust.json and open your link again, or ask for a new link.",
      ...rest,
    );
  if (!verdict.complete)
    return card(
      "warn",
      "The list is whole, but the convictions could not be read",
      listed,
      ...rest,
    );
  if (joint.lacksBanks)
    return card("warn", "Your link is older than one of the banks", LACKS_BANKS, listed, ...rest);
  if (entries.length === 0)
    return card(
      "warn",
      "Nothing found",
      listed,
      "A link for the wrong account or bank looks the same. Check this link against a line of your bank statement.",
      ...rest,
    );
  if (joint.withNothing.length > 0)
    return card(
      "warn",
      "Nothing found for one of your accounts",
      nothingIn(joint.withNothing, all),
      "A link for the wrong account or bank looks the same. If you were paid elsewhere, check this link against a line of that account's bank statement.",
      listed,
      ...rest,
    );
  if (entries.some((entry) => entry.outside === "unlisted"))
    return card(
      "warn",
      "The list is whole, but your trust.json is older than one of its banks",
      "What that bank reports may be only the platform's word. Get a newer trust.json.",
      listed,
      ...rest,
    );
  if (entries.some((entry) => outcomeOf(entry) === "unknown"))
    return card("warn", "The list is whole, but not every outcome is known", listed, ...rest);
  return card("good", "Complete and verified", listed, ...rest);
}

function nothingIn(places: number[], all: Statement[]): string {
  const runs = places
    .filter((first) => !places.includes(first - 1))
    .map((first) => {
      const last = places.find((place) => place >= first && !places.includes(place + 1));
      return last === first ? `${first}` : `${first} to ${last}`;
    });
  const found = all.flatMap((statement) => accountOf(statement) ?? []).join(" and ");
  return `Nothing is listed under your link's ${places.length === 1 ? "passbook" : "passbooks"} ${runs.join(", ")}, so for any other account than ${found}.`;
}

function holesBetweenParts({ unsized, lacksPartsOf, lacksBanks }: JointVerdict): string[] {
  return [
    unsized &&
      "This file does not say how many parts and banks its link had, so it may lack some. Open your link to get a new one.",
    lacksPartsOf &&
      `It should have the ${lacksPartsOf} parts of one link, and some are lacking or from another. Open your link to get a new one.`,
    lacksBanks && LACKS_BANKS,
  ].filter((sentence) => typeof sentence === "string");
}

/** What the operator provably did to this account. */
export function wrongsIn(verdict: Verdict, opened: Opened): string[] {
  const { uncounted, misnumbered, unreadable } = verdict;
  const { length: convictions } = verdict.offences;
  return [
    convictions > 0 &&
      `The board convicted it of ${count(convictions, "offence")} that concerned you.`,
    uncounted.size > 0 && `It left ${count(uncounted.size, "decision")} out of your count.`,
    misnumbered.size > 0 &&
      `It gave ${count(misnumbered.size, "decision")} a number that it had already used, or a false one, which can hide a decision.`,
    unreadable > 0 &&
      `It sealed ${count(unreadable, "decision")} that you cannot read. No bank may act on such a decision.`,
    opened.countFell &&
      "It now counts fewer decisions about you than it sealed before. Save the evidence.",
    ...verdict.brokenReceipts.map(
      ({ decision }) => `It signed a receipt, and did not seal it: ${describe(decision)}.`,
    ),
  ].filter((sentence) => typeof sentence === "string");
}

/** What may be absent from the list. */
function holesIn(statement: Statement, verdict: Verdict): string[] {
  const { missing } = verdict;
  const shownGaps = 5;
  return [
    ...missing
      .slice(0, shownGaps)
      .map((gap) => missingText(gap, statement.board.status.lanes.length)),
    missing.length > shownGaps &&
      `So are others, in ${count(missing.length - shownGaps, "more place")}.`,
    verdict.unfetched.length > 0 && "Part of it could not be loaded, because no watch answered.",
    staleAndAnswered(verdict).length > 0 &&
      "No watch has shown the operator's newest records, so later decisions may be missing.",
    verdict.unconfirmedLanes.length > 0 &&
      "The watches have not confirmed this list: they are behind, or count otherwise.",
    verdict.unwatchedLanes.length > 0 &&
      "No watch confirmed this list, so it rests on the operator's own count.",
    statement.unlistedSigner &&
      "A watch that signed for it is not listed today, so its word is left out. Open your link to get a new statement.",
  ].filter((sentence) => typeof sentence === "string");
}

/** The lanes whose newest count the watches lack, as against those that they were not reached for. */
export function staleAndAnswered({ staleLanes, unfetched }: Verdict): number[] {
  return staleLanes.filter((stale) => !unfetched.some(({ lane }) => lane === stale));
}

function missingText({ lane, first, last }: Gap, lanes: number): string {
  const place = lanes > 1 ? ` in part ${lane + 1} of the log` : "";
  return first === last
    ? `Your decision number ${first}${place} is missing.`
    : `Your decisions ${first} to ${last}${place} are missing.`;
}

/** A whole list is not a paid one. */
function unpaidIn(entries: Entry[], statement: Statement): Child[] {
  const outcomes = entries.map(outcomeOf);
  const unknown = outcomes.filter((outcome) => outcome === "unknown").length;
  const unpaid = [...new Set(outcomes)]
    .filter((outcome) => outcome !== "paid" && outcome !== "unknown")
    .sort()
    .map((outcome) => {
      const number = outcomes.filter((each) => each === outcome).length;
      const words =
        outcome === "recorded"
          ? "recorded with no money moved"
          : outcomeWords(outcome, "pay").label.toLowerCase();
      return `${number.toLocaleString()} ${words}`;
    });
  return [
    unpaid.length > 0 && `Of ${count(entries.length, "decision")}: ${unpaid.join(", ")}.`,
    unknown > 0 &&
      (statement.version === 1
        ? "This file is of an older kind, which does not say what became of each decision."
        : `The payment side did not say what became of ${count(unknown, "decision")}.`),
  ];
}

/** Without every entry, a conviction for withholding one cannot be told from another. */
function recordText(verdict: Verdict, { record, statement }: Opened): Child {
  const { latest, offences, unreadConvictions, whole } = verdict;
  const fetched = record?.certificate.status;
  const status = fetched && fetched.height > latest.height ? fetched : latest;
  const allRead = unreadConvictions === 0 && status.convictions.size === latest.convictions.size;
  const { tone, title } = standingOf(status, allRead ? statement?.convictions : undefined);
  if (tone === "good") return undefined;
  if (status.convictions.size === 0 || offences.length > 0) return `${title}.`;
  return allRead && whole
    ? `${title}. No conviction names your account.`
    : `${title}. Whether a conviction concerns you could not be checked.`;
}

export function failureCard(error: unknown): HTMLElement {
  if (error instanceof Unreachable)
    return card(
      "warn",
      "No watch can be reached",
      `Nothing was checked: ${error.message}. Try again in a moment, or paste your link into another watch's page.`,
    );
  if (error instanceof Unreadable)
    return card("warn", "This could not be read", `Nothing was checked: ${error.message}.`);
  if (error instanceof Invalid)
    return card("bad", "This could not be verified", `Do not rely on it: ${error.message}.`);
  return card(
    "warn",
    "This could not be read",
    "Nothing was checked. The data is not in the expected form.",
  );
}
