// Sites, nodes, leaders, lag and feeds, as each node tells them to this one.

import { grouped } from "./decimal.js";
import { byId, element, fill, fillHeadings, fillTable, setText, trouble } from "./dom.js";
import { drawFeeds } from "./feeds.js";
import { showFlags } from "./flags.js";
import { every, Poll } from "./poll.js";

const REREAD_MS = 1000;
/** A node gives up on the others after 2 s. */
const HELD_UP_MS = 5000;
const WITNESS_TROUBLES = {
  not_voting: "is not voting: it is catching up, or its disk is full or has stalled",
  down: "is down: no node hears it",
  unknown: "is not known to run: no node of its shard answers",
};

export class ClusterPanel {
  #status;
  #isLimited = false;
  #servingElsewhere = null;

  constructor(api) {
    this.#status = new Poll(every(REREAD_MS), () => this.#read(api));
  }

  /** A token for some accounts is told only where the nodes are. */
  async #read(api) {
    if (this.#isLimited) return { addresses: (await api.call("v1/nodes")).nodes };
    try {
      return await api.call("v1/status");
    } catch (error) {
      if (error.status !== 403) throw error;
      this.#isLimited = true;
      return this.#read(api);
    }
  }

  /** Each node's name, site, shard and URL, even without the status. */
  get addresses() {
    return this.#status.value?.addresses ?? this.nodes;
  }

  get ailingWitnesses() {
    return (this.#status.value?.witnesses ?? []).filter(({ state }) => state !== "voting");
  }

  /** As last known, even once the connection is lost. */
  get nodes() {
    return this.#status.value?.nodes ?? [];
  }

  /** The node that served this page, if the page reached it by its address in the cluster's configuration, or as localhost. */
  get ownNode() {
    const origin = location.origin.replace("//localhost:", "//127.0.0.1:");
    return this.addresses.find(({ url }) => [origin, location.origin].includes(new URL(url).origin));
  }

  get areReadsHeldUp() {
    return this.#status.unansweredMs > HELD_UP_MS;
  }

  get isCutOff() {
    return new Set(this.nodes.filter(({ up }) => up).map(({ site }) => site)).size === 1;
  }

  /**
   * Other sites' nodes that were serving when any was last heard of. A site that is cut off hears of none, though they
   * are the ones to try. Those of this site may have gone with this node.
   */
  get nodesElsewhere() {
    return this.#servingElsewhere ?? this.addresses.filter(({ site }) => site !== this.ownNode?.site);
  }

  draw(connected) {
    if (this.#isLimited) {
      setText(byId("node-troubles"), "The cluster's status needs a firm-wide token.");
      return;
    }
    const { nodes } = this;
    const serving = nodes.filter(({ site, shards: [replica] }) => replica?.serving && site !== this.ownNode?.site);
    if (serving.length > 0 && !this.isCutOff) this.#servingElsewhere = serving;
    const stale = !connected || Boolean(this.#status.error);
    const distinct = (field) => [...new Set(nodes.map((node) => node[field]))];
    fillHeadings(byId("nodes"), [["Shard", ""], ...distinct("site").map((site) => [`Site ${site}`, "node"])]);
    const row = (shard) => {
      const replicas = nodes.filter((node) => node.shard === shard);
      const at = (site) => replicas.find((node) => node.site === site);
      return [String(shard), ...distinct("site").map((site) => describe(at(site), replicas))];
    };
    fillTable(byId("nodes"), distinct("shard").map(row));
    const ailing = nodes.flatMap((node) => node.shards).filter(({ serving, verified }) => !serving || !verified);
    const troubles = [
      ...ailing.map(({ name, explanation }) => `${name}: ${explanation}`),
      ...this.ailingWitnesses.map(({ name, state }) => `▲ Witness ${name} ${WITNESS_TROUBLES[state]}.`),
    ];
    fill(byId("node-troubles"), troubles, () => element("p", { className: "note" }), setText);
    showFlags(byId("cluster-flags"), { stale });
    byId("nodes").classList.toggle("is-stale", stale);
    drawFeeds(nodes, stale);
  }
}

function describe({ name, url, problem, shards: [replica] }, replicas) {
  if (!replica) return { ...trouble(`${name} no answer`), title: `${url}\n${problem}` };
  const { role, term, position, serving, verified, explanation } = replica;
  const title = `${url}\nTerm ${term}, position ${grouped(position)}: ${explanation}`;
  if (!serving || !verified) return { ...trouble(`${name} ${serving ? "unverified" : "not serving"}`), title };
  return role === "leader"
    ? { text: `${name} ★ leader`, look: "strong", title }
    : { text: `${name} ${lag(replica, replicas)}`, title };
}

/** Only the leader knows. */
function lag({ name, leader }, replicas) {
  const peer = replicas.find((node) => node.name === leader)?.shards[0]?.peers.find((each) => each.name === name);
  return peer ? `follows, lag ${grouped(peer.lag_entries)}` : "follows";
}
