// The standing overrides. One can take accounts off every list, so the lists' own rows can't be relied on to show it.

import { grouped } from "./decimal.js";
import { afterCostlyCall, Poll } from "./poll.js";

export class Overrides {
  #poll;

  constructor(api) {
    this.#poll = new Poll(afterCostlyCall, async () => (await api.read("v1/actions")).overrides);
  }

  /** The instruments, each once. */
  get names() {
    return [...new Set((this.#poll.value ?? []).map(({ instrument }) => instrument))];
  }

  /** Such as "Overridden: 2 prices", and empty if there are none. */
  get badge() {
    const count = this.names.length;
    return count === 0 ? "" : `Overridden: ${grouped(count)} ${count === 1 ? "price" : "prices"}`;
  }

  /** Undefined if it is not known at present. */
  find(shard, instrument) {
    const standing = this.#poll.error ? [] : (this.#poll.value ?? []);
    return standing.find((each) => each.shard === shard && each.instrument === instrument);
  }
}
