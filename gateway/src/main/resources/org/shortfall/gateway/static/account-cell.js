// A table cell that names an account, carries its answer's marks, and opens it.

import { element, setText } from "./dom.js";
import { showFlags } from "./flags.js";

/** A long sweep ages every answer alike. The table's heading says so, and a row is marked only for a cause of its own. */
export function accountCell(answer) {
  const stale = answer.reasons.some(({ flag, reason }) => flag === "stale" && reason !== "slow_call");
  return (cell) => {
    if (!cell.firstChild) cell.append(element("a"), " ", element("span", { className: "flags" }));
    const [link, flags] = cell.children;
    setText(link, answer.account);
    link.dataset.key = answer.account;
    link.href = `#${new URLSearchParams({ account: answer.account })}`;
    showFlags(flags, { ...answer, stale });
    cell.parentElement.classList.toggle("is-stale", stale);
  };
}
