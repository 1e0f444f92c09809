// Sites, nodes, leaders, lag and feeds, as each node tells them to this one.

import { grouped } from "./decimal.js";
import { byId, fillTable, trouble } from "./dom.js";
import { drawFeeds } from "./feeds.js";
import { showFlags } from "./flags.js";
import { every, Poll } from "./poll.js";

const REREAD_MS = 1000;

export class ClusterPanel {
  #status;

  constructor(api) {
    this.#status = new Poll(every(REREAD_MS), () => api.call("v1/status"));
  }

  /** As last known, even once the connection is lost. */
  get nodes() {
    return this.#status.value?.nodes ?? [];
  }

  /** The node that served this page, if the page reached it by the address in the cluster's configuration. */
  get ownNode() {
    return this.nodes.find(({ url }) => new URL(url).origin === location.origin);
  }

  draw(connected) {
    const stale = !connected || Boolean(this.#status.error);
    const replicas = this.nodes.flatMap((node) => node.shards);
    const rows = this.nodes.map((node) => nodeRow(node, replicas));
    showFlags(byId("cluster-flags"), { stale });
    fillTable(byId("nodes"), rows);
    byId("nodes").classList.toggle("is-stale", stale);
    drawFeeds(this.nodes, stale);
  }
}

function nodeRow({ site, name, url, problem, shards: [replica] }, replicas) {
  const where = [site, { text: name, title: url }];
  if (!replica) return [...where, "", trouble("no answer"), "", "", { text: problem, look: "bad clipped" }];
  const { shard, role, term, position, serving, verified, explanation } = replica;
  return [
    ...where,
    String(shard),
    { text: role === "leader" ? "★ leader" : role, look: role === "leader" ? "strong" : "", title: `Term ${term}` },
    grouped(position),
    lag(replica, replicas),
    serving && verified ? { text: explanation, look: "good" } : trouble(explanation),
  ];
}

/** Only the leader knows. */
function lag(replica, replicas) {
  const leader = replicas.find(({ name, role }) => name === replica.leader && role === "leader");
  const peer = leader?.peers.find(({ name }) => name === replica.name);
  return peer ? grouped(peer.lag_entries) : "";
}
