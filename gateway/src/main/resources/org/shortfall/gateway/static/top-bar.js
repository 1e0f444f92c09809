// Says whether the page as a whole can be trusted, and offers other nodes when they would do better.

import { grouped } from "./decimal.js";
import { byId, element, fill, setText } from "./dom.js";
import { showFlags } from "./flags.js";
import { openSignedIn } from "./session.js";

const MOST_NAMED = 4;

export function drawTopBar(health, { nodes, ownNode: own, ailingWitnesses }, watchlist, doubtCount, overridden) {
  const live = health.state === "live";
  byId("desk").dataset.health = health.state;
  setText(byId("health"), health.word);
  setText(byId("health-reason"), health.reason);
  setText(byId("own-node"), own ? `Node ${own.name}, site ${own.site}` : location.host);
  const { shortCount, doubtfulCount } = watchlist;
  const counts = `${grouped(shortCount)}${doubtfulCount > 0 ? ` + ${grouped(doubtfulCount)} in doubt` : ""}`;
  setText(document.querySelector("title"), `${live ? counts : health.word.toUpperCase()} · Shortfall`);
  const ailing = nodes.filter(({ shards: [replica] }) => !replica?.serving).length;
  const ofNodes = live && ailing ? `▲ ${ailing} of ${nodes.length} nodes not serving` : describeSilent(nodes);
  setText(byId("node-trouble"), ofNodes || describeWitnesses(ailingWitnesses.length));
  drawOtherNodes(health.offers);

  showFlags(byId("page-flags"), {
    stale: live && health.holderReasons.length > 0 && "Some accounts stale",
    reasons: health.holderReasons,
    incomplete: doubtCount,
    overridden,
  });
}

function describeSilent(nodes) {
  const names = nodes.filter(({ up }) => !up).map(({ name }) => name);
  const more = names.length > MOST_NAMED ? ` and ${names.length - MOST_NAMED} more` : "";
  return names.length === 0 ? "" : `▲ No answer from ${names.slice(0, MOST_NAMED).join(", ")}${more}`;
}

function describeWitnesses(count) {
  return count === 0 ? "" : `▲ ${count} ${count === 1 ? "witness" : "witnesses"} not voting`;
}

function drawOtherNodes(nodes) {
  byId("other-nodes").hidden = nodes.length === 0;
  fill(byId("other-nodes"), nodes, newLink, (link, { name, site, url }) => {
    setText(link, name);
    link.href = url;
    link.title = `Site ${site}: ${url}`;
  });
}

function newLink() {
  const link = element("a");
  link.addEventListener("click", (event) => {
    event.preventDefault();
    openSignedIn(link.href);
  });
  return link;
}
