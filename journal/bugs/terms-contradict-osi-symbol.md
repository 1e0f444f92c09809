# Terms could contradict their OSI symbol

- **Found by** a tester of the published interfaces (a model).
- **How it showed.** With a wrong expiry a long covered a short that outlived it: 3,000 for 21,000.
- **Cause.** Nothing compared a definition with its name.
- **Fix.** A definition, a change, an alias or a new symbol that disagrees is refused, and the symbol gives a missing expiry.
- **Test.** `ConsistentTermsTest.termsThatAnOsiSymbolContradictsAreRefused`.
- **Cost.** An expiry can be moved by three days at most without a new symbol.
