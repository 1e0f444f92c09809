// The tabs beside the list of shortfalls, which look at every account.

import { byId } from "./dom.js";
import { askExposure, askStress } from "./firm-questions.js";
import { NearShortfall } from "./near.js";
import { Question } from "./question.js";
import { Tabs } from "./tabs.js";

export class FirmPanel {
  #near;

  constructor(api, redraw) {
    new Tabs(byId("firm-tabs"), redraw);
    new Question(byId("stress"), api, askStress);
    new Question(byId("exposure"), api, askExposure);
    this.#near = new NearShortfall(api);
  }

  draw(health, isOverridden) {
    this.#near.draw(health, isOverridden);
  }
}
