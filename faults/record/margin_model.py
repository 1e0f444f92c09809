"""Figures for SPAN, house schedules and options, worked from the manual alone (span.md, schedules.md, portfolio-margin.md, margin-rules.md)."""
import functools
import io
import math
import zipfile
from collections import Counter
from datetime import date, timedelta

from rig import Json


OPTIONS = {"U90P": ("put", 90), "U100P": ("put", 100), "U100C": ("call", 100), "U110C": ("call", 110)}
MULTIPLIER = {"OILJ": 1000, "OILS": 1000, "OILC": 1000} | dict.fromkeys(OPTIONS, 100)


def normal(x: float) -> float:
    return (1 + math.erf(x / math.sqrt(2))) / 2


def black(kind: str, s: float, k: float, v: float) -> float:
    d = math.log(s / k) / v + v / 2
    call = s * normal(d) - k * normal(d - v)
    return call if kind == "call" else call - s + k


@functools.cache
def implied(kind: str, s: float, k: float, price: float) -> float:
    lo, hi = 1e-6, 5.0
    for _ in range(60):
        lo, hi = ((lo + hi) / 2, hi) if black(kind, s, k, (lo + hi) / 2) < price else (lo, (lo + hi) / 2)
    return lo


def market(step: int) -> dict[str, str]:
    u = 100 + (abs(step % 40 - 20) - 10) / 5
    return dict(
        U=f"{u:.2f}",
        BIO=f"{50 + step % 5}",
        BIG=f"{200 - step % 7}",
        WAVE=str(90 + abs(step % 20 - 10) * 2),
        K="2",
        OILJ=f"{70 + step % 3 / 10:.1f}",
        OILS="71",
        OILC="2",
    ) | {name: f"{black(kind, u, k, 0.2 + step % 4 / 200):.4f}" for name, (kind, k) in OPTIONS.items()}


def instruments() -> list[Json]:
    far = str(date.today() + timedelta(150))
    p = market(0)
    return (
        [
            dict(instrument=i, kind="stock", price=p[i])
            | {"BIO": {"label": "bio"}, "K": {"max_move": "0.5"}}.get(i, {})
            for i in ("U", "BIO", "BIG", "WAVE", "K")
        ]
        + [dict(instrument="CLK", kind="stock", price="0")]
        + [
            dict(instrument=i, kind=kind, price=p[i], underlying="U", strike=str(k), expiry=far)
            for i, (kind, k) in OPTIONS.items()
        ]
        + [
            dict(
                instrument=i,
                kind="future",
                price=p[i],
                multiplier=1000,
                contract_margin="5000",
                expiry="2037-05-20",
                span_series=f"XCH:OIL:{pe}",
            )
            for i, pe in (("OILJ", 203706), ("OILS", 203709))
        ]
        + [
            dict(
                instrument="OILC",
                kind="call",
                price="2",
                underlying="OILJ",
                strike="80",
                expiry="2037-05-15",
                span_series="XCH:LO:203706",
            )
        ]
    )


FUTURE = [0, 0, -1500, -1500, 1500, 1500, -3000, -3000, 3000, 3000, -4500, -4500, 4500, 4500, -3000, 3000]
CALL = [-200, 190, -690, -270, 230, 590, -1240, -800, 600, 920, -1860, -1400, 910, 1190, -2100, 600]


def arrays(v: int) -> dict[str, list[int]]:
    return dict(
        OILJ=[a + a // 1500 * v for a in FUTURE],
        OILS=[a + a // 1500 * 3 * v for a in FUTURE],
        OILC=[a + (a > 0) * v - (a < 0) * 2 * v for a in CALL],
    )


@functools.lru_cache(4)
def span_file(v: int, padding: int = 6000) -> bytes:
    """Version v. The three contracts are at the start, the middle and the end of a file of many parts."""
    a = arrays(v)

    def ra(xs: list[int], d: float) -> str:
        return "<ra><r>1</r>" + "".join(f"<a>{x}</a>" for x in xs) + f"<d>{d}</d></ra>"

    def pad(pf: int) -> str:
        return (
            f"<oofPf><pfId>{pf}</pfId><pfCode>PAD{pf}</pfCode>"
            + "".join(
                f"<series><pe>{204000 + s}</pe>"
                + "".join(f"<opt><o>C</o><k>{k + 1}</k>{ra([k + v] * 16, 0.5)}</opt>" for k in range(100))
                + "</series>"
                for s in range(padding // 200)
            )
            + "</oofPf>"
        )

    text = (
        f'<?xml version="1.0"?><spanFile><fileFormat>4.00</fileFormat><created>{date.today():%Y%m%d}{v // 3600:02}{v // 60 % 60:02}{v % 60:02}</created><pointInTime><date>{date.today():%Y%m%d}</date><clearingOrg><ec>EX</ec><pointDef><r>1</r>'
        + "".join(
            f"<scanPointDef><point>{i + 1}</point><pairedPoint>{(i ^ 1 if i < 14 else i) + 1}</pairedPoint></scanPointDef>"
            for i in range(16)
        )
        + "</pointDef><exchange><exch>XCH</exch>"
        + f"<futPf><pfId>1</pfId><pfCode>OIL</pfCode><fut><pe>203706</pe>{ra(a['OILJ'], 1)}</fut><fut><pe>203709</pe>{ra(a['OILS'], 1)}</fut></futPf>"
        + pad(3)
        + pad(4)
        + f"<oofPf><pfId>2</pfId><pfCode>LO</pfCode><series><pe>203706</pe><opt><o>C</o><k>80</k>{ra(a['OILC'], 0.25)}</opt></series></oofPf></exchange>"
        + "<ccDef><cc>OIL</cc><currency>USD</currency>"
        + "".join(f"<pfLink><exch>XCH</exch><pfId>{i}</pfId></pfLink>" for i in (1, 2))
        + f"<somTiers><tier><tn>0</tn><rate><r>1</r><val>{50 + v}</val></rate></tier></somTiers><dSpread><spread>1</spread><chargeMeth>F</chargeMeth><rate><r>1</r><val>{400 + 4 * v}</val></rate>"
        + "<tLeg><cc>OIL</cc><tn>0</tn><rs>A</rs><i>1</i></tLeg><tLeg><cc>OIL</cc><tn>0</tn><rs>B</rs><i>1</i></tLeg></dSpread></ccDef>"
        + "<ccDef><cc>PAD</cc><currency>USD</currency>"
        + "".join(f"<pfLink><exch>XCH</exch><pfId>{i}</pfId></pfLink>" for i in (3, 4))
        + "</ccDef></clearingOrg></pointInTime></spanFile>"
    )
    out = io.BytesIO()
    with zipfile.ZipFile(out, "w", zipfile.ZIP_DEFLATED, compresslevel=1) as z:
        z.writestr("f.spn", text)
    return out.getvalue()


def span_charge(held: dict[str, int], v: int) -> float:
    a, q = arrays(v), Counter(held)
    scan = max(0, *(sum(q[i] * a[i][s] for i in a) for s in range(16)))
    june, september = q["OILJ"] + q["OILC"] / 4, q["OILS"]
    spreads = min(abs(june), abs(september)) * (june * september < 0)
    return max(scan + spreads * (400 + 4 * v), max(0, -q["OILC"]) * (50 + v))


def schedule_rows(v: int) -> list[Json]:
    return [
        dict(
            long_rate=f"{0.2 + v % 13 / 50:.2f}",
            short_rate=f"{0.28 + v % 7 / 25:.2f}",
            move_down=f"{0.12 + v % 9 / 50:.2f}",
            move_up=f"{0.13 + v % 5 / 40:.3f}",
            minimum_equity=str(2000 + v),
        ),
        dict(label="bio", long_rate=f"{0.5 + v % 101 / 250:.3f}", move_down=f"{0.3 + v % 103 / 500:.3f}"),
        dict(instrument="BIO", short_rate=f"{0.6 + v % 97 / 250:.3f}"),
    ]


def terms(stock: str, v: int | None) -> dict[str, float]:
    t = own = dict(long_rate=0.25, short_rate=0.3, move_down=0.15, move_up=0.15)
    for row in schedule_rows(v)[: 3 if stock == "BIO" else 1] if v is not None else []:
        t = t | {k: max(own[k], float(x)) for k, x in row.items() if k in own}
    return t


def stock_charge(stock: str, held: dict[str, int], marks: dict[str, float], method: str, t: dict[str, float]) -> float:
    q, s = held.get(stock, 0), marks.get(stock, 0)
    options = {i: held[i] for i in OPTIONS if held.get(i)} if stock == "U" else {}
    if method == "rules":
        return 0 if not q else q * s * t["long_rate"] if q > 0 else -q * max(5, s * t["short_rate"])
    if not q and not options:
        return 0
    worst = sum(abs(n) * 100 * (0.375 if n < 0 else min(0.375, marks[i])) for i, n in options.items())
    for move in [-t["move_down"] * i / 5 for i in range(1, 6)] + [t["move_up"] * i / 5 for i in range(1, 6)]:
        gain = q * s * move
        for i, n in options.items():
            kind, k = OPTIONS[i]
            gain += n * 100 * (black(kind, s * (1 + move), k, implied(kind, s, k, marks[i])) - marks[i])
        worst = max(worst, -gain)
    return worst


def requirement(
    held: dict[str, int], marks: dict[str, float], method: str, span_version: int, schedule_version: int | None
) -> tuple[float, float]:
    """(house, regulatory). schedule_version is None for an account with no schedule."""
    charges = [
        [stock_charge(s, held, marks, method, terms(s, v)) for v in (None, schedule_version)]
        for s in ("U", "BIO", "BIG")
    ]
    futures = span_charge(held, span_version)
    house = futures + sum(max(both) for both in charges)
    return house if schedule_version is None else max(house, 2000 + schedule_version), futures + sum(
        c[0] for c in charges
    )
