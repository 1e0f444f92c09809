// One account's live answer, above its breakdown and the questions that can be asked about it.

import { adviseOnOverride } from "./advice.js";
import { Breakdown } from "./breakdown.js";
import { grouped, money, toCents } from "./decimal.js";
import { byId, element, fill, setText } from "./dom.js";
import { asShown, showFlags } from "./flags.js";
import { zonedTime } from "./moment.js";
import { askActivity, askAsOf, askWhy } from "./past-questions.js";
import { every, Poll } from "./poll.js";
import { Question } from "./question.js";
import { Tabs } from "./tabs.js";
import { duration } from "./time.js";
import { isShort } from "./watchlist.js";
import { askWhatIf } from "./what-if.js";

const REREAD_MS = 1000;
const QUESTIONS = { "what-if": askWhatIf, "as-of": askAsOf, why: askWhy, activity: askActivity };

export class AccountPanel {
  #api;
  #watchlist;
  #account = null;
  #entry = null;
  #reads = null;
  #overrides;
  #breakdown;
  #tabs;
  #questions;

  constructor(api, watchlist, selection, overrides, redraw) {
    this.#api = api;
    this.#watchlist = watchlist;
    this.#breakdown = new Breakdown(api);
    this.#overrides = overrides;
    this.#tabs = new Tabs(byId("account-tabs"), () => {
      this.#breakdown.firstPage();
      redraw();
    });
    this.#questions = Object.entries(QUESTIONS).map(
      ([form, ask]) => new Question(byId(form), api, (asker, fields) => ask(asker, this.#account, fields)),
    );
    selection.addEventListener("change", () => this.#open(selection.account));
    if (selection.account !== null) this.#open(selection.account);
  }

  draw(connected) {
    const answer = this.#entry?.answer && asShown(this.#entry.answer, connected);
    const problem = this.#account === null ? "Choose an account, or type its name." : this.#reads.error?.message;
    setText(byId("account-name"), this.#account ?? "Account");
    setText(byId("account-problem"), answer ? "" : (problem ?? ""));
    setText(byId("account-tag"), answer ? describeTag(answer) : "");
    showFlags(byId("account-flags"), answer ?? {});
    const { detail } = this.#breakdown;
    const reasons = answer
      ? [...describeReasons(answer, detail), ...describeOverrides(answer, detail, this.#overrides)]
      : [];
    fill(byId("account-reasons"), reasons, () => element("li"), setText);
    byId("account-body").hidden = !answer && Boolean(problem);
    drawFigures(answer);
    drawSchedule(answer && detail && asShown(detail, !answer.stale));
    this.#breakdown.draw(this.#tabs.current, Boolean(answer?.stale));
  }

  #open(account) {
    this.#reads?.stop();
    for (const question of this.#questions) question.clear();
    this.#account = account;
    this.#entry = this.#watchlist.open(account);
    this.#breakdown.open(account);
    this.#reads = new Poll(every(REREAD_MS), () => this.#read(account));
  }

  async #read(account) {
    const answer = await this.#api.answer(account);
    this.#watchlist.update(answer, answer.askedAt);
    return answer;
  }
}

/** Only the breakdown knows the suspect marks' sizes, and an answer's few reasons may leave the largest out. */
function describeReasons({ reasons, incomplete }, detail) {
  const stakes = (incomplete && detail?.stakes) || [];
  if (stakes.length === 0) return reasons.map(({ message }) => message);
  const { excess, shortfall } = detail.if_trusted;
  const isSized = ({ reason, instrument }) =>
    reason === "suspect_mark" && stakes.some((stake) => stake.instrument === instrument);
  return [
    `At the trusted prices: ${isShort(detail.if_trusted) ? `short by ${money(shortfall)}` : `excess ${money(excess)}`}`,
    ...stakes.map(({ message, at_stake: atStake }) => `${money(atStake)} at stake. ${message}`),
    ...reasons.filter((reason) => !isSized(reason)).map(({ message }) => message),
  ];
}

/** The breakdown knows which overrides the account uses, and the list of actions knows the market's prices. */
function describeOverrides({ overridden, shard }, detail, overrides) {
  return ((overridden && detail?.overridden_marks) || []).map((name) => {
    const override = overrides.find(shard, name);
    return override ? adviseOnOverride(override) : `${name} is overridden.`;
  });
}

function describeTag({ time, shard, position, price_age_ms: ageMs }) {
  return `${zonedTime(time)} · shard ${shard} · position ${grouped(position)} · price age ${duration(ageMs)}`;
}

/** Both figures come from the breakdown, so that they are of one moment. */
function drawSchedule(detail) {
  const line = byId("account-schedule");
  line.hidden = !detail?.schedule;
  if (line.hidden) return;
  line.classList.toggle("is-stale", detail.stale);
  const { schedule, requirement, regulatory_requirement: regulatory } = detail;
  setText(line, `Schedule ${schedule}: house requirement ${money(requirement)}, regulatory ${money(regulatory)}`);
}

function drawFigures(answer) {
  const short = !answer || toCents(answer.shortfall) > 0n;
  const figure = (field) => (answer ? money(answer[field]) : "…");
  byId("account-figures").classList.toggle("is-stale", Boolean(answer?.stale));
  byId("account-outcome").className = short ? "bad" : answer.incomplete ? "" : "good";
  setText(byId("account-outcome-label"), short ? "Shortfall, USD" : "Excess, USD");
  setText(byId("account-outcome"), figure(short ? "shortfall" : "excess"));
  setText(byId("account-equity"), figure("equity"));
  setText(byId("account-requirement"), figure("requirement"));
}
