"""A few helpers on top of oprig.py."""
import itertools
import os
import shutil
import subprocess
import tempfile
import time
from oprig import SF, iso

NUMBERS = itertools.count(1)


def now():
    time.sleep(0.005)
    t = iso()
    time.sleep(0.005)
    return t


def numbered(**row):
    return dict(source="s", sequence=next(NUMBERS), **row)


def saved(c, kind, *rows):
    reply = c.post(kind, list(rows))
    assert all(r["status"] in ("saved", "duplicate") for r in reply["results"]), (kind, reply)
    return reply


def write(c, name, text):
    open(c.top + "/" + name, "w").write(text)
    return c.top + "/" + name


def twins(c, count=1, cash="100000"):
    """Pairs of equal accounts, one in each of two shards."""
    names = ["ACC%d" % i for i in range(12 * count + 12)]
    saved(c, "accounts", *[dict(account=a, cash=cash) for a in names])
    by = {s: [a for a in names if c.answer(a)["shard"] == s] for s in (1, 2)}
    return [(by[1][i], by[2][i]) for i in range(count)]


def buy(c, accounts, instrument, quantity, price):
    t = now()
    saved(
        c,
        "fills",
        *[numbered(account=a, instrument=instrument, quantity=quantity, price=price, time=t) for a in accounts]
    )


def stock(name, price, **more):
    return dict(dict(instrument=name, kind="stock", price=price, feed="manual"), **more)


def figures(c, account):
    a = c.answer(account)
    d = c.get("/v1/accounts/%s/detail" % account)
    return dict(
        equity=a["equity"],
        requirement=a["requirement"],
        shortfall=a["shortfall"],
        holds={p["instrument"]: str(p["quantity"]) for p in d["positions"]},
        flags=a["flags"],
        stale=a["stale"],
    )


def silently_differs(got, right):
    return not got["flags"] and not got["stale"] and any(got[k] != right[k] for k in ("equity", "requirement", "holds"))


def release(commit, variable):
    """An earlier release's launcher: from the root that the variable names, or else built from this checkout's history."""
    root = os.environ.get(variable)
    if not root:
        import atexit

        root = tempfile.mkdtemp()
        atexit.register(shutil.rmtree, root, True)
        subprocess.run(["tar", "-xC", root], input=subprocess.check_output(["git", "archive", commit]), check=True)
        subprocess.run(
            [root + "/bin/shortfall", "--version"],
            env=dict(os.environ, SHORTFALL_NO_BUILD=""),
            stdout=subprocess.DEVNULL,
            check=True,
        )
    return os.path.abspath(root + "/bin/shortfall")


def upgrade(c):
    c.stop(*c.all())
    c.launcher = SF
    c.up()


def statement(c, positions, cash, cut):
    return c.cli(
        "reconcile",
        write(c, "p.csv", "account,instrument,quantity\n" + positions),
        "--cash",
        write(c, "c.csv", "account,amount\n" + cash),
        "--as-of",
        cut,
        "--apply",
    )
