// The open account. It is kept in the URL's fragment, so that a reload or a link shows the same one.

export class Selection extends EventTarget {
  account = fromFragment("account");

  constructor() {
    super();
    addEventListener("hashchange", () => {
      // A link that signs in has been pasted into an open console.
      if (fromFragment("token")) location.reload();
      else if (fromFragment("account")) this.open(fromFragment("account"));
    });
  }

  open(account) {
    if (account === this.account) return;
    this.account = account;
    this.dispatchEvent(new Event("change"));
    history.replaceState(null, "", `#${new URLSearchParams({ account })}`);
  }
}

function fromFragment(name) {
  return new URLSearchParams(location.hash.slice(1)).get(name) || null;
}
