// Light or dark: as the system says, unless chosen here.

import { byId } from "./dom.js";

const NEXT = { auto: "light", light: "dark", dark: "auto" };

export function offerThemes() {
  const root = document.documentElement;
  const apply = (theme) => {
    root.dataset.theme = theme;
    localStorage.setItem("theme", theme);
    byId("theme").textContent = `Theme: ${theme}`;
  };
  apply(localStorage.getItem("theme") ?? "auto");
  byId("theme").addEventListener("click", () => apply(NEXT[root.dataset.theme] ?? "auto"));
}
