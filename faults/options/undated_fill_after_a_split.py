"""A purchase of 1,000 old shares is sent with no time, after a split of 5 for 4. It counts as new shares.
Right: 1,250 shares, or a flag. The control gives its time."""
from chain import BEFORE, split
from desk import CONTROL, run, wrong


def case(d):
    d.stocks(BEFORE, ELM=100)
    d.post("accounts", dict(account="A", cash="0"))
    assert split(d, "ELM", 5, 4)
    d.load(
        "fills",
        "source,sequence,account,instrument,quantity,price,time\noms,1,A,ELM,1000,100,%s\n"
        % (BEFORE if CONTROL else ""),
    )
    yield wrong(d.see("A"), 0, "after the fill", {"ELM": 1250})


run(case)
