// Judges the page as a whole: what is wrong, whom it concerns, and whether another node would do better.

import { duration } from "./time.js";

/** These make only the holders of some instrument stale, and each of their answers says so. */
const HOLDERS_ONLY = ["never_priced", "old_price", "future_price", "late_tick", "shard_behind"];

/**
 * Gives {state, word, reason, offers, holderReasons, missingShards, laggingShards, downShards}.
 * The state is "live", "stale" or "lost". The list lacks the accounts of a missing shard, and has those of a lagging one
 * as they last were. Those of a shard that is down can't be read.
 */
export function diagnose(stream, cluster) {
  const reasons = stream.reasons;
  const silent = distinct(reasons.filter(({ reason }) => reason === "shard_silent").flatMap(shardNamedBy));
  const shards = distinct([...cluster.addresses.map((node) => node.shard), ...silent]);
  const hasStatus = cluster.nodes.length > 0;
  const isLed = (shard) => cluster.nodes.some((node) => node.shard === shard && node.shards[0]?.serving);
  const isAdrift = reasons.some(({ reason }) => reason === "out_of_touch" || reason === "shard_silent");
  const unled = isAdrift && hasStatus ? shards.filter((shard) => !isLed(shard)) : [];
  const suspects = distinct([...unled, ...silent]);
  return {
    offers: [],
    holderReasons: reasons.filter(({ reason }) => HOLDERS_ONLY.includes(reason)),
    missingShards: shards.filter((shard) => !stream.hasListed(shard)),
    // A node that is out of touch does not say with which shard.
    laggingShards: isAdrift && suspects.length === 0 ? shards : suspects,
    downShards: hasStatus ? unled : silent,
    ...(lost(stream, cluster) ?? heldUp(cluster) ?? (isAdrift ? adrift(cluster, unled) : inTouch(stream))),
  };
}

/** Such as "shard 2" or "shards 1, 2". */
export function nameShards(shards) {
  return `${shards.length > 1 ? "shards" : "shard"} ${shards.join(", ")}`;
}

function shardNamedBy({ message }) {
  const [, shard] = /\(shard (\d+)\)$/.exec(message) ?? [];
  return shard ? [Number(shard)] : [];
}

function distinct(shards) {
  return [...new Set(shards)].sort((one, other) => one - other);
}

function lost(stream, cluster) {
  const { trouble } = stream;
  return (
    trouble && {
      ...trouble,
      offers: trouble.word === "Paused" || trouble.state !== "lost" ? [] : cluster.nodesElsewhere,
    }
  );
}

/** The stream has its connection, so it goes on while no other call can get one. */
function heldUp(cluster) {
  const reason =
    "A browser makes only a few connections to a node, and each window keeps one. Close a window, or use another node.";
  return cluster.areReadsHeldUp ? { ...stale("reads held up", reason), offers: cluster.nodesElsewhere } : null;
}

function adrift(cluster, downShards) {
  if (cluster.isCutOff) {
    const reason = "This site can't reach the other two, so it sees no new fill.";
    return { ...stale("site cut off", reason), offers: cluster.nodesElsewhere };
  }
  if (downShards.length > 0) {
    return stale(
      `${nameShards(downShards)} down`,
      "No node serves those accounts, so no other console has them either.",
    );
  }
  return {
    ...stale("out of touch", "This site has lost touch with a shard's leader."),
    offers: cluster.nodesElsewhere,
  };
}

function inTouch({ reasons, awaitsList, ageMs }) {
  const feeds = [...new Set(reasons.filter(({ reason }) => reason === "late_feed").map(({ feed }) => feed))];
  const other = reasons.find(({ reason }) => !HOLDERS_ONLY.includes(reason));
  if (awaitsList) return stale("catching up", "Some changes were missed. A new list is on its way.");
  if (feeds.length > 0) {
    const silent = `No site has current prices from ${feeds.join(", ")}.`;
    return stale("late feed", `${silent} Each account that uses them is marked.`);
  }
  if (other) return stale("slow", `${other.message}. Price age: ${duration(ageMs)}.`);
  return { state: "live", word: "Live", reason: reasons.length > 0 ? "" : `Price age: ${duration(ageMs)}` };
}

function stale(what, reason) {
  return { state: "stale", word: `Stale: ${what}`, reason };
}
