// How old each feed's prices are in each site's answers, and whether the feed reaches that site itself.

import { byId, fillHeadings, fillTable, trouble } from "./dom.js";
import { FRESH_MS } from "./flags.js";
import { duration } from "./time.js";

export function drawFeeds(nodes, stale) {
  const sites = [...new Set(nodes.map((node) => node.site))];
  const reports = nodes
    .flatMap((node) => node.shards)
    // To a node that is not serving every feed looks late.
    .filter(({ serving }) => serving)
    .flatMap(({ site, feeds }) => feeds.map((report) => ({ ...report, site })));
  const feeds = [...new Set(reports.map((report) => report.feed))].sort();
  const row = (feed) => {
    const at = (site) => reports.filter((report) => report.feed === feed && report.site === site);
    return [feed, ...sites.map((site) => describe(at(site)))];
  };
  fillHeadings(byId("feeds"), [["Feed", "name"], ...sites.map((site) => [`Site ${site}`, "number"])]);
  fillTable(byId("feeds"), feeds.map(row));
  byId("feeds").classList.toggle("is-stale", stale);
  const areAllHeard = nodes.length > 0 && nodes.every((node) => node.shards[0]?.serving);
  byId("feeds-empty").hidden = stale || feeds.length > 0 || !areAllHeard;
}

/** A site has a node for each shard, and is as late as the latest. The other sites cover for a feed that misses one. */
function describe(reports) {
  if (reports.length === 0) return "–";
  const oldest = (field) => Math.max(...reports.map((report) => report[field]));
  const [ageMs, localAgeMs] = [oldest("age_ms"), oldest("local_age_ms")];
  const complete = reports.every((report) => report.complete);
  const title = complete ? `The feed is ${duration(localAgeMs)} behind at this site` : "This site waits for an image";
  if (ageMs > FRESH_MS) return { ...trouble(duration(ageMs)), title };
  return { text: complete && localAgeMs <= FRESH_MS ? duration(ageMs) : `relayed, ${duration(ageMs)}`, title };
}
