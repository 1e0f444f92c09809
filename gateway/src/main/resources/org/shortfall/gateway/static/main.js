// Signs in, wires the panels together, and redraws them on a timer, so that figures age even when nothing arrives.

import { AccountPanel } from "./account-panel.js";
import { Api } from "./api.js";
import { ClusterPanel } from "./cluster-panel.js";
import { diagnose } from "./diagnosis.js";
import { byId } from "./dom.js";
import { DoubtsPanel } from "./doubts-panel.js";
import { FirmPanel } from "./firm-panel.js";
import { ListPanel } from "./list-panel.js";
import { Overrides } from "./overrides.js";
import { Selection } from "./selection.js";
import { handedOverWork, signIn, signOut } from "./session.js";
import { Stream } from "./stream.js";
import { offerThemes } from "./theme.js";
import { drawTopBar } from "./top-bar.js";
import { Watchlist } from "./watchlist.js";
import { resumeWork } from "./work.js";

const DRAW_INTERVAL_MS = 250;

offerThemes();
const api = new Api(await signIn(), (reason) => signOut(`The node refused: ${reason}.`));
byId("desk").hidden = false;

const watchlist = new Watchlist();
const selection = new Selection();
const overrides = new Overrides(api);
const stream = new Stream(api, watchlist);
const list = new ListPanel(api, watchlist, selection, draw);
const firm = new FirmPanel(api, draw);
const account = new AccountPanel(api, watchlist, selection, overrides, draw);
const cluster = new ClusterPanel(api);
const doubts = new DoubtsPanel(api);

function draw() {
  const health = diagnose(stream, cluster);
  drawTopBar(health, cluster, watchlist, doubts.count, overrides.badge);
  list.draw(health, overrides.names);
  firm.draw(health, overrides.names.length > 0);
  for (const panel of [account, cluster, doubts]) panel.draw(health.state !== "lost");
}

resumeWork(handedOverWork());
draw();
setInterval(draw, DRAW_INTERVAL_MS);
selection.addEventListener("change", draw);
document.addEventListener("visibilitychange", draw);
byId("sign-out").addEventListener("click", () => signOut(""));
byId("list").focus({ focusVisible: false });
