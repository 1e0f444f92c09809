package org.shortfall.audit;

import static org.shortfall.model.Decimals.ONE;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.util.*;
import java.util.stream.IntStream;
import org.shortfall.ledger.*;
import org.shortfall.ledger.market.PriceChain;
import org.shortfall.model.*;
import org.shortfall.protocol.*;
import org.shortfall.storage.StorageOptions;

/**
 * Writes a data folder with a release's own classes: disorderly inputs across the upgrades from version 1, and then a
 * small firm's days. With the argument {@code new} it writes a shard that starts at the release's version, and gets random
 * inputs of every kind. It prints which kinds of input were saved and which doubts were raised.
 */
public class TradingDays {
    static final long SECOND = 1_000_000_000L;
    static final long HOUR = 3600 * SECOND;
    static final LocalDate MONDAY = LocalDate.parse("2026-03-02");
    static final Map<String, LocalDate> EXPIRIES =
            Map.of("W", MONDAY.plusDays(1), "M", MONDAY.plusDays(46), "Y", MONDAY.plusDays(400));

    /** One account for each strategy, and the legs that it holds. */
    static final String RULES = """
            long-short   STK 300 PENNY -4000 LOW -500 LEV 200 INV -100 THIN 900
            naked        STK-M-C110 -3 STK-M-P90 -2 IDX-M-P4800 -1
            long-options STK-Y-C100 2 STK-W-P100 3
            vertical     STK-M-C100 -2 STK-M-C110 2
            calendar     STK-W-P100 -2 STK-Y-P100 2 STK-M-C90 -1 STK-W-C90 1
            butterfly    STK-M-C90 1 STK-M-C100 -2 STK-M-C110 1
            condor       STK-M-P80 1 STK-M-P90 -1 STK-M-C110 -1 STK-M-C120 1
            box          STK-M-C90 1 STK-M-C110 -1 STK-M-P110 1 STK-M-P90 -1
            straddle     STK-M-C100 -1 STK-M-P100 -1
            covered-call STK 250 STK-M-C100 -3
            covered-put  STK -200 STK-M-P100 -2
            guarded      STK 100 STK-M-P90 1 ODD -100 ODD-M-C60 1
            collar       STK 100 STK-W-C110 -1 STK-Y-P90 1
            conversion   STK 100 STK-M-C100 -1 STK-M-P100 1
            reversal     STK -100 STK-M-C100 1 STK-M-P100 -1
            adjusted     ODD 300 ODD-M-C60 -2 ODD-M-P60 -1
            foreign      BERG 100 BERG-M-C200 -1 PENCE -5000 CHF 20000 NOTE 50000 JUNK -10000
            futures      OIL1 3 OIL2 -2 OIL1-M-P65 -2 OIL1-M-C75 1
            flat-future  OIL1 4 OIL1-M-C75 -4 OIL1-M-P75 4
            near-zero    GAS -1 GAS-M-P1 -2""";

    static final String PORTFOLIO = """
            p-hedged     STK 1000 STK-M-P90 10 STK-Y-C120 -5
            p-seller     STK-M-P80 -100 STK-W-C110 -50 STK-M-C80 -5
            p-stated     VOL-M-P45 -20 VOL-Y-C55 10 VOL 100
            p-group      IDX-M-P4800 -1 FUND 1000 OTHER -900 INV 300 LEV -50
            p-supplied   ODD-M-P60 -10 ODD-M-C60 5 ODD -100
            p-mixed      BERG -40 BERG-M-C200 2 NOTE 9000 OIL1 -1 OIL1-M-C75 2 THIN 900 PENNY 5000""";

    static final Random random = new Random(2);
    static Rig rig;
    static final Map<String, Instrument> listed = new LinkedHashMap<>();
    static final Map<String, Double> marks = new LinkedHashMap<>();
    static final List<String[]> holdings = new ArrayList<>();
    static final Set<InputKind> unsaved = EnumSet.allOf(InputKind.class);
    static final Set<Reason.Cause> raised = EnumSet.noneOf(Reason.Cause.class);
    static final PriceChain chain = new PriceChain();
    static int epochs;
    static NodeFiles files;
    static long nowNs = Times.toNs(Instant.parse("2026-03-02T15:00:00Z"));
    static long sequence;
    static long conflictAt;

    public static void main(String[] arguments) throws Exception {
        boolean isNew = arguments[2].equals("new");
        Version first = isNew ? Version.CURRENT : Version.V1;
        rig = new Rig(2, 1, first);
        files = new NodeFiles(Path.of(arguments[0]), StorageOptions.DEFAULTS, first);
        if (isNew) {
            everyKind();
        } else {
            days();
        }
        files.close();
        List<String> export = new ArrayList<>(List.of("account,equity,requirement"));
        census().forEach(it -> export.add(it.account() + "," + it.margin().equity() + "," + it.margin().requirement()));
        Files.write(Path.of(arguments[1]), export);
        System.out.println("Never saved: " + unsaved + "\nDoubts: " + raised);
    }

    /** Each seed favours another kind of input. */
    @SuppressWarnings("unchecked")
    static void everyKind() throws Exception {
        for (int seed = 1; seed < InputKind.values().length; seed++) {
            ((List<Body>) callTestHelper("EveryKindJournal", "of", seed, 30)).forEach(TradingDays::commit);
        }
        // Each seed starts at the same time, so the snapshots are taken where only the longest has been.
        List<Body> longest = (List<Body>) callTestHelper("EveryKindJournal", "of", 0, 500);
        for (int at = 0; at < longest.size(); at++) {
            if (longest.get(at) instanceof Epoch epoch) {
                commit(new EntryTime(epoch.timeNs()));
            }
            commit(longest.get(at));
            if (at > 400 && at < 470 && at % 3 == 0 && longest.get(at) instanceof Epoch) {
                files.snapshot();
            }
        }
    }

    static void days() {
        disorder();
        open();
        trade(70, 0.0006);
        files.snapshot();
        trade(12, 0.02);
        doubts();
        files.snapshot();
        trade(10, 0.001);
        corporateActions();
        trade(15, 0.001);
        statements();
        dropCopies();
        adjustments();
        sessions();
        reusedNamesAndJumps();
        schedulesAndSpan();
        joins();
        files.snapshot();
        expiries();
        trade(15, 0.003);
        endDoubts();
        otherShards();
    }

    static void disorder() {
        List<Body> bodies = RiskJournal.of(7, 220);
        for (int at = 0; at < bodies.size(); at++) {
            if (at == 40) {
                files.snapshot();
            } else if (at == 70) {
                commit(new Activation(Version.V2));
            } else if (at == 150) {
                commit(new Activation(Version.V3));
            } else if (at == 190) {
                commit(new Activation(Version.V4));
            } else if (at == 205) {
                commit(new Activation(Version.V5));
            } else if (at == 212) {
                commit(new Activation(Version.V6));
            } else if (at == 216) {
                commit(new Activation(Version.V7));
            }
            commit(bodies.get(at));
        }
        files.snapshot();
    }

    static void open() {
        epoch();
        list(Instrument.stock("STK", price(100)).withRisk(new RiskTerms(null, null, null, null, null, price(0.04), price(0.01))));
        Map.of("PENNY", 1.2, "LOW", 9.0, "ODD", 60.0, "VOL", 50.0, "LEV", 30.0, "INV", 20.0, "FUND", 500.0, "OTHER", 400.0)
                .entrySet().stream().sorted(Map.Entry.comparingByKey())
                .forEach(it -> list(Instrument.stock(it.getKey(), price(it.getValue()))));
        list(Instrument.index("IDX", price(5000)));
        list(plain("THIN", Kind.STOCK, 12, "1", new Rates(ONE, ONE, ONE / 5, ONE / 4, ONE / 4, ONE / 10), 500, "USD"));
        list(plain("GBP", Kind.FX, 1.27, "1", Rates.DEFAULT, Instrument.ALWAYS_LIQUID, "USD"));
        list(plain("CHF", Kind.FX, 1.13, "1", Rates.DEFAULT, Instrument.ALWAYS_LIQUID, "USD"));
        list(plain("BERG", Kind.STOCK, 200, "1", Rates.DEFAULT, Instrument.ALWAYS_LIQUID, "CHF"));
        list(plain("PENCE", Kind.STOCK, 340, "0.01", Rates.DEFAULT, Instrument.ALWAYS_LIQUID, "GBP"));
        list(plain("NOTE", Kind.BOND, 98.5, "0.01", Rates.DEFAULT, Instrument.ALWAYS_LIQUID, "USD"));
        list(plain("JUNK", Kind.BOND, 18, "0.01", Rates.DEFAULT, Instrument.ALWAYS_LIQUID, "USD"));
        RiskTerms crude = new RiskTerms("CRUDE", null, null, price(400), null, null, null);
        list(Instrument.future("OIL1", price(70), 1000, price(7500)).withRisk(crude).withExpiry(EXPIRIES.get("M")));
        list(Instrument.future("OIL2", price(71), 1000, price(7000)).withRisk(crude).withExpiry(EXPIRIES.get("Y")));
        list(Instrument.future("GAS", price(1.1), 10_000, price(6000)));
        (RULES + "\n" + PORTFOLIO).lines()
                .forEach(line -> holdings.add(line.split(" +")));
        holdings.stream().flatMap(Arrays::stream).filter(name -> name.matches(".*-[WMY]-.*")).distinct()
                .forEach(TradingDays::listOption);
        send(listed.values().toArray(Input[]::new));
        RatesChange broad = new RatesChange(null, null, price(0.15), price(0.08), price(0.06), null, null, null);
        send(
                InstrumentChange.ofRates("IDX", broad),
                InstrumentChange.ofRates("FUND", broad),
                InstrumentChange.ofRates("LEV", RatesChange.ofLeverage(3 * ONE)),
                InstrumentChange.ofRates("INV", RatesChange.ofLeverage(-2 * ONE)),
                InstrumentChange.ofRisk("FUND", RiskTerms.ofClass("IDX")),
                InstrumentChange.ofRisk("INV", RiskTerms.ofClass("IDX")),
                InstrumentChange.ofRisk("IDX", new RiskTerms(null, "BROAD", price(0.9), null, null, null, null)),
                InstrumentChange.ofRisk("OTHER", new RiskTerms(null, "BROAD", price(0.8), null, null, null, null)),
                InstrumentChange.ofRisk("VOL-M-P45", new RiskTerms(null, null, null, null, price(0.35), null, null)),
                InstrumentChange.ofRisk("VOL-Y-C55", new RiskTerms(null, null, null, null, price(0.3), null, null)),
                new Scenarios("ODD-M-P60", IntStream.of(65, 50, 35, 22, 10, -8, -14, -19, -22, -24)
                        .mapToObj(tenths -> tenths * ONE / 10).toList(), price(60)));
        for (String[] held : holdings) {
            String account = held[0];
            List<Input> inputs = new ArrayList<>(List.of(
                    new Account(account, account.startsWith("p-") ? Method.PORTFOLIO : Method.RULES,
                            BigDecimal.valueOf(random.nextInt(-5000, 40_000)), random.nextInt(4) == 0 ? price(1.5) : null),
                    new LoadNotice(account, nowNs, false)));
            for (int at = 1; at < held.length; at += 2) {
                inputs.add(new OpeningPosition(account, at == 3 ? "hedge" : "", held[at], Quantity.of(Long.parseLong(held[at + 1])),
                        listed.get(held[at]).kind() == Kind.FUTURE ? price(marks.get(held[at]) * 0.99) : null));
            }
            if (!account.equals("box")) {
                inputs.add(new LoadNotice(account, nowNs, true, true));
            }
            send(inputs.toArray(Input[]::new));
        }
        send(new Account("trader", Method.RULES, BigDecimal.valueOf(90_000)),
                new Account("p-trader", Method.PORTFOLIO, BigDecimal.valueOf(90_000)),
                new CashMovement("bank", 1, "foreign", BigDecimal.valueOf(-7000), "GBP", nowNs));
        List<Integer> named = listed.keySet().stream().filter(name -> !name.equals("JUNK")).map(TradingDays::id).sorted().toList();
        commit(new Epoch(nowNs, 0, 0, Epoch.KEEP_DATES, new Marks.Builder(1).build(), List.of(), List.of(new Mentions("main", named))));
    }

    /** Small steps cross the bands within which an option is not priced again, and large ones are a crash. */
    static void trade(int epochs, double step) {
        List<String> names = listed.keySet().stream().filter(name -> !name.equals("IDX")).toList();
        for (int left = epochs; left > 0; left--) {
            nowNs += random.nextInt(10) == 0 ? 20 * SECOND : SECOND / 4;
            epoch(marks.keySet().stream().filter(_ -> random.nextInt(5) == 0).peek(name -> {
                double size = listed.get(name).kind().isOption() ? Math.min(0.2, 40 * step) : 2 * step;
                marks.put(name, marks.get(name) * Math.exp(random.nextGaussian() * size));
            }).toArray(String[]::new));
            if (left % 3 == 0) {
                commit(Inputs.fills(random.ints(3, 0, names.size()).mapToObj(names::get)
                        .map(name -> fill(random.nextBoolean() ? "trader" : "p-trader", name, random.nextInt(-9, 10) | 1, marks.get(name)))
                        .toList()));
            }
        }
    }

    static void doubts() {
        Fill first = fill("trader", "STK", 10, 100);
        ExecutionId report = new ExecutionId("copy", MONDAY, "X1", "trader", Side.BUY);
        send(first, fill("trader", "LOW", 5, 900), fill("naked", "UNLISTED", 1, 1),
                new Execution(report, "", "STK", new Quantity(2_500_000), price(99), nowNs),
                new UnbookedReport("copy", MONDAY, "X2", "straddle", Side.SELL, "STK", "it has no price"),
                new UnbookedReport("copy", null, "", "", null, "", "it names no account"),
                new Account("debtor", Method.RULES, BigDecimal.valueOf(-100)),
                Instrument.option("ORPHAN", Kind.CALL, ONE, "MISSPELT", ONE));
        Fill other = new Fill("oms", first.sequence(), "trader", "", "STK", 11, price(100), nowNs);
        conflictAt = send(other).tag().position();
        send(new CashMovement("bank", 1, "foreign", BigDecimal.ONE, "GBP", nowNs),
                new Fill("oms", first.sequence(), "guarded", "hedge", "STK", 1, ONE, nowNs),
                new FillCorrection("bank", 1, first, Quantity.of(2), ONE),
                new ExecutionCorrection(report, "X0", "", Quantity.of(4), price(98), nowNs), new ExecutionBust(report, "X0"));
        send(new Execution(report, "", "STK", Quantity.of(3), price(99), nowNs), new FillBust("desk", 9000, other));
        Fill settled = new Fill("far", 5, "vertical", "", "STK", 1, price(100), nowNs);
        send(new SettledRange("far", 0, 10), settled, new FillBust("desk", 9001, settled));
        commit(new Comparisons(List.of(new FillCorrection("desk", 9002, settled, Quantity.of(2), ONE), settled),
                List.of(Original.Missing.UNKNOWN, new Original.Saved(1, nowNs))));
        nowNs += SECOND;
        send(new Tick("LOW", price(marks.get("LOW") * 1.6), nowNs), new Tick("PENCE", price(marks.get("PENCE") * 0.55), nowNs),
                new Tick("STK-M-P80", 0, nowNs), new Tick("GAS", price(-0.2), nowNs), new Tick("VOL", price(5), nowNs),
                new PriceOverride("OTHER", price(350), "kim", "no quotes", nowNs));
        send(fill("guarded", "LEV", 10, 30), listed.get("LEV").withMultiplier(Multiplier.of(2)));
    }

    static void corporateActions() {
        long beforeNs = nowNs;
        nowNs += 18 * HOUR;
        send(new Split("actions", 9000, "ODD", 3, 2, nowNs + SECOND, nowNs), new Split("actions", 9001, "BERG", 2, 1, nowNs + SECOND, nowNs),
                new Dividend("actions", 9002, "STK", price(0.8), nowNs + SECOND), new Alias("STK", "US0000000001"));
        nowNs += 2 * SECOND;
        marks.compute("ODD", (_, mark) -> mark * 2 / 3);
        marks.compute("BERG", (_, mark) -> mark / 2);
        marks.compute("BERG-M-C200", (_, mark) -> mark / 2);
        epoch("ODD", "BERG", "STK");
        send(new Fill("oms", ++sequence, "adjusted", "", "ODD", 101, price(60), beforeNs),
                new Fill("oms", ++sequence, "collar", "", "US0000000001", 7, price(100), beforeNs),
                new SymbolChange("PENNY", "DIME"), new AccountChange("condor", Method.PORTFOLIO, null, 2 * ONE));
        send(listed.get("ODD"), listed.get("ODD-M-C60"), listed.get("BERG-M-C200"), new Alias("FUND", "UNLISTED"));
        send(new Split("actions", 9003, "THIN", 1, 4, beforeNs - HOUR, nowNs), new Dividend("actions", 9004, "LOW", price(0.1), SECOND));
    }

    static void statements() {
        send(new CutOff("trader", nowNs, true), new CutOff("futures", nowNs, false));
        long comparedAt = send(new Fill("oms", ++sequence, "trader", "", "STK", 4, price(100), nowNs - HOUR)).tag().position();
        send(new StatementAdjustment("trader", nowNs, comparedAt, 1, 0, true,
                        List.of(new StatementAdjustment.OfPosition("", "STK", Quantity.of(-5), 0)),
                        List.of(new StatementAdjustment.OfCash("CHF", BigDecimal.TEN)), "kim", "Monday's statement"),
                new StatementAdjustment("futures", nowNs, comparedAt, 2, 0, false,
                        List.of(new StatementAdjustment.OfPosition("", "OIL1", Quantity.of(1), price(68))), List.of(), "kim", "Monday's statement"));
    }

    /** Enough executions to fill several blocks of their store, with second names, gaps and unknown times. */
    static void dropCopies() {
        for (int batch = 0; batch < 6; batch++) {
            int first = 50 * batch;
            send(IntStream.range(first, first + 50).mapToObj(at -> new Execution(execution("V" + at, at % 2 == 0 ? Side.BUY : Side.SELL),
                    "", at % 5 == 0 ? "FUND" : "STK", Quantity.of(1 + at % 7), price(marks.get(at % 5 == 0 ? "FUND" : "STK")), nowNs)).toArray(Input[]::new));
        }
        send(new ExecutionAlias(execution("T2", Side.BUY), "V2"), new ExecutionAlias(execution("V4", Side.BUY), "V6"),
                new SourceGap("venue", "venue:7-9", "they were skipped"), new SourceGap("copy", "copy:1-2", "they were skipped"));
        send(new ExecutionBust(execution("B2", Side.BUY), "T2"), new GapDismissal("venue:7-9", "kim", "checked"),
                new StatedTerms(execution("N1", Side.BUY), "NEWCO", "future"),
                new Execution(execution("N1", Side.BUY), "", "NEWCO", Quantity.of(5), price(20), nowNs));
        send(Instrument.stock("NEWCO", price(20)), new UnknownTime("trader", nowNs - 2 * HOUR, nowNs + SECOND),
                new Account("late", Method.RULES, BigDecimal.valueOf(500)), CutOff.ofOpening("late", nowNs - HOUR));
        send(new Fill("oms", ++sequence, "late", "", "STK", 4, price(100), nowNs - 2 * HOUR), fill("late", "STK", 2, marks.get("STK")));
    }

    /** Options with OSI symbols: a whole split renames them, and after another they are stated, at once or later. */
    static void adjustments() {
        LocalDate expiry = MONDAY.plusDays(46);
        List<Input> inputs = new ArrayList<>(List.of(Instrument.stock("ABC", price(120)), Instrument.stock("XYZ", price(90)),
                new Account("renamed", Method.RULES, BigDecimal.valueOf(70_000))));
        List<String> names = List.of("ABC   260417C00120000", "ABC   260417C00060000", "XYZ   260417C00090000", "XYZ   260417C00080000");
        for (String name : names) {
            double strike = Long.parseLong(name.substring(13)) / 1000.0;
            double mark = (name.startsWith("ABC") ? 124 : 94) - strike;
            inputs.add(Instrument.option(name, Kind.CALL, price(mark), name.substring(0, 3), price(strike)).withExpiry(expiry));
            inputs.add(fill("renamed", name, strike > 85 ? -3 : 2, mark));
        }
        send(inputs.toArray(Input[]::new));
        long beforeNs = nowNs;
        send(new Split("actions", 9100, "ABC", 2, 1, nowNs + SECOND, nowNs), new Split("actions", 9101, "XYZ", 3, 2, nowNs + SECOND, nowNs));
        nowNs += 2 * SECOND;
        epoch("STK");
        send(new OptionAdjustment(names.get(2), "XYZ1  260417C00090000", null, null, Multiplier.of(150), OptionAdjustment.UNSTATED, nowNs),
                new OptionAdjustment(names.get(3), "XYZ1  260417C00080000", null, null, Multiplier.of(150), nowNs + HOUR, nowNs),
                new OptionAdjustment("STK-Y-C100", null, price(95), null, null, nowNs + 900 * 24 * HOUR, nowNs));
        send(new Fill("oms", ++sequence, "renamed", "", names.get(0), 1, price(4), beforeNs), fill("renamed", names.get(1), 1, 2));
    }

    /** One drop copy logs out, one is renumbered at another node, and one falls silent. Orders are booked in both forms. */
    static void sessions() {
        List<Long> seen = List.of(Long.MAX_VALUE);
        for (String session : List.of("LEAVES", "MOVES", "DROPS")) {
            send(new SessionReport("venue", session, "a1", SessionReport.State.LOGGED_ON, 1, seen));
            send(new SessionReport("venue", session, "a1", SessionReport.State.CAUGHT_UP, 40, seen));
        }
        send(new SessionReport("venue", "LEAVES", "a1", SessionReport.State.LOGGED_OUT, 42, seen));
        ExecutionId leg = execution("L1", Side.BUY);
        send(new OrderFill(new Execution(leg, "", "STK", Quantity.of(2), price(marks.get("STK")), nowNs), "O1"),
                new Execution(OrderFill.fromSummaries(leg, "O2"), "", "STK", Quantity.of(0), price(marks.get("STK")), nowNs));
        send(new OrderFill(new Execution(execution("L2", Side.BUY), "", "STK", Quantity.of(3), price(marks.get("STK")), nowNs), "O2"));
        trade(30, 0.0005);
        send(new SessionReport("venue", "MOVES", "b1", SessionReport.State.LOGGED_ON, 1, seen));
        send(new SessionReport("venue", "MOVES", "b1", SessionReport.State.CAUGHT_UP, 3, seen));
        files.snapshot();
        send(new GapDismissal("DROPS", "kim", "checked"), new GapDismissal("reset-MOVES", "kim", "checked"));
        long heldAt = send(new Fill("oms", ++sequence, "late", "", "STK", 6, price(100), nowNs - 3 * HOUR)).tag().position();
        send(new Booking("late", heldAt, "kim", "the opening lacks it"));
    }

    /** Also a dividend that is sent twice, and a second price for one time. */
    static void reusedNamesAndJumps() {
        send(Instrument.stock("OLDCO", price(40)), Instrument.stock("FRESH", price(15)), fill("trader", "OLDCO", 30, 40));
        long beforeNs = nowNs;
        nowNs += 2 * SECOND;
        epoch("STK");
        send(new SymbolChange("OLDCO", "GONE"), new SymbolChange("FRESH", "OLDCO", nowNs - SECOND));
        send(new Fill("oms", ++sequence, "trader", "", "OLDCO", 5, price(40), beforeNs), fill("trader", "OLDCO", 7, 15));
        send(new Dividend("actions", 9200, "GONE", price(0.25), nowNs), new Dividend("actions", 9201, "GONE", price(0.25), nowNs));
        nowNs += SECOND;
        send(new Tick("STK-M-C120", price(marks.get("STK-M-C120") + 30), nowNs), new Tick("GONE", price(39), nowNs), new Tick("GONE", price(39.5), nowNs),
                new Tick("IDX", price(4400), nowNs));
        trade(6, 0.001);
    }

    /** Each kind of row, an inverse fund under a schedule, and two days' SPAN files, the second with a snapshot between its parts. */
    static void schedulesAndSpan() {
        HouseRates high = new HouseRates(price(0.6), price(0.7), price(0.3), price(0.25), price(0.2), price(0.1), price(0.3));
        send(new Schedule("GOLD", BigDecimal.valueOf(2000), List.of(
                new Schedule.Row(Schedule.Target.ALL, "", HouseRates.ofLongRate(price(0.35))),
                new Schedule.Row(Schedule.Target.CLASS, "IDX", high),
                new Schedule.Row(Schedule.Target.INSTRUMENT, "PENCE", high),
                new Schedule.Row(Schedule.Target.INSTRUMENT, "OTHER", new HouseRates(ONE, null, null, ONE, null, null, null)),
                new Schedule.Row(Schedule.Target.INSTRUMENT, "STK", high)), nowNs));
        for (String account : List.of("p-group", "p-hedged", "foreign", "long-short", "collar", "trader")) {
            send(AccountChange.ofSchedule(account, "GOLD"));
        }
        send(terms("F kind=future price=50 multiplier=1 contract_margin=100 span_series=X:F:197006"),
                terms("FC kind=call underlying=F price=6 expiry=2026-09-01 strike=45 span_series=X:F:197006"),
                Account.complete("cleared", Method.RULES, BigDecimal.valueOf(5000)), Account.complete("paid", Method.RULES, BigDecimal.valueOf(20)),
                fill("cleared", "F", 2, 50), fill("cleared", "FC", -1, 6), fill("paid", "FC", 3, 6));
        spanFile(0, 900).forEach(TradingDays::send);
        trade(4, 0.001);
        send(spanFile(1, 950).getFirst());
        files.snapshot();
        send(spanFile(1, 950).getLast());
    }

    @SuppressWarnings("unchecked")
    static List<SpanPart> spanFile(int day, long scanRisk) {
        return (List<SpanPart>) callTestHelper("SpanFilesTest", "file", (int) MONDAY.toEpochDay() + day, scanRisk, "USD", new String[0]);
    }

    static Input terms(String row) {
        return (Input) callTestHelper("Rows", "terms", row);
    }

    static Object callTestHelper(String type, String name, Object... arguments) {
        try {
            var method = Arrays.stream(Class.forName("org.shortfall.ledger." + type).getDeclaredMethods())
                    .filter(it -> it.getName().equals(name) && it.getParameterCount() == arguments.length).findFirst().orElseThrow();
            method.setAccessible(true);
            return method.invoke(null, arguments);
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException(e);
        }
    }

    /** An alias, a rename and a merger each join two stocks that have holders, actions and a schedule's row. The old name is then used again. */
    static void joins() {
        for (String join : List.of("ALIAS", "RENAME", "MERGER")) {
            String from = join + "-OLD", to = join + "-NEW", account = join.toLowerCase(Locale.ROOT);
            long beforeNs = nowNs;
            send(Instrument.stock(from, price(20)), Instrument.stock(to, price(21)), Account.complete(account, Method.RULES, BigDecimal.valueOf(9000)),
                    new Schedule(join, List.of(new Schedule.Row(Schedule.Target.INSTRUMENT, from, HouseRates.ofLongRate(price(0.9))))),
                    AccountChange.ofSchedule(account, join), fill(account, from, 100, 20), fill(account, to, 50, 21));
            nowNs += 2 * SECOND;
            epoch("STK");
            send(new Dividend("actions", ++sequence, to, price(0.5), nowNs - SECOND), new Dividend("vendor", ++sequence, to, price(0.51), nowNs - SECOND));
            send(join.equals("ALIAS") ? new Alias(to, from) : new SymbolChange(from, to, nowNs - SECOND, SymbolChange.Type.valueOf(join)));
            nowNs += SECOND;
            send(new Fill("oms", ++sequence, account, "", from, 10, price(20), beforeNs), fill(account, from, 5, 20),
                    new Tick(from, price(19), nowNs), new PriceOverride(from, price(18), "kim", "halted", nowNs), new Alias(from, join + "-ISIN"));
            send(new Account(account + "-late", Method.RULES, BigDecimal.ZERO), CutOff.ofOpening(account + "-late", beforeNs),
                    new OpeningPosition(account + "-late", "", from, Quantity.of(30), null), new OpeningPosition(account + "-late", "", to, Quantity.of(30), null));
        }
    }

    static ExecutionId execution(String execId, Side side) {
        return new ExecutionId("venue", MONDAY, execId, "p-trader", side);
    }

    static void expiries() {
        send(new FillBust("desk", 9003, new Fill("oms", sequence, "trader", "", "STK", 4, price(100), nowNs - HOUR)));
        nowNs += 25 * HOUR;
        epoch("STK");
        send(new Delivery("clearer", 1, "calendar", "", "STK-W-P100", Quantity.of(-1), nowNs),
                new Delivery("clearer", 2, "long-options", "hedge", "STK-W-P100", Quantity.of(3), nowNs));
        send(new Expiry("STK-W-P100", 0), new Expiry("STK-W-C90", price(9)), new Expiry("GAS", price(0.9)),
                new Expiry("VOL", price(6)));
        List.of("STK-W-P100", "STK-W-C90", "GAS", "VOL").forEach(marks::remove);
        List.of("STK-W-P100", "STK-W-C90", "GAS", "VOL").forEach(listed::remove);
    }

    static void endDoubts() {
        send(new PriceConfirmation("LOW", "kim", "it was right", nowNs), new PriceRelease("OTHER", "kim", "quotes are back"),
                new Dismissal("trader", conflictAt, "kim", "checked"), new TermsDismissal("ORPHAN", false, "kim", "a mistake"),
                new Execution(new ExecutionId("copy", MONDAY, "X2", "straddle", Side.SELL), "", "STK", Quantity.of(1), price(99), nowNs));
        send(new ExecutionCorrection(new ExecutionId("copy", MONDAY, "X3", "trader", Side.BUY), "X1", "", Quantity.of(4), price(98), nowNs),
                new CloseSource("far"));
        nowNs += 40 * 24 * HOUR;
        epoch("STK");
        trade(4, 0.002);
    }

    static void otherShards() {
        long stamp = commit(new StampRequest(nowNs)).number();
        commit(new Records(1, stamp + 1, true, List.of(InstrumentChange.ofRates("STK", RatesChange.of(price(0.4), null)))));
        commit(new Records(2, stamp, true, List.of(InstrumentChange.ofRates("STK", RatesChange.of(price(0.3), null)))));
        commit(new Carried(2, 1, 0, Version.V7, List.of(new PriceOverride("NOTE", price(90), "kim", "no quotes", nowNs))));
        commit(new Carried(2, 2, 1, Version.V7, List.of(new Split("actions", 9005, "ODD", 2, 1, SECOND, nowNs),
                new Split("actions", 9006, "LOW", 2, 1, SECOND, nowNs), new Dividend("actions", 9007, "LEV", price(0.1), SECOND))));
        commit(new Fork(2, 1, List.of(2), IntStream.range(0, Slots.COUNT).mapToObj(slot -> slot % 4 == 0 ? 2 : 1).toList()));
        trade(3, 0.002);
    }

    static void listOption(String name) {
        String[] parts = name.split("-");
        Instrument on = listed.get(parts[0]);
        boolean isCall = parts[2].startsWith("C");
        double strike = Double.parseDouble(parts[2].substring(1));
        double spot = marks.get(parts[0]);
        double deviation = 0.3 * spot * Math.sqrt((EXPIRIES.get(parts[1]).toEpochDay() - MONDAY.toEpochDay()) / 365.0);
        double mark = Math.max(0, isCall ? spot - strike : strike - spot) + 0.02 + 0.4 * deviation * Math.exp(-1.5 * Math.abs(spot - strike) / deviation);
        list(new Instrument(name, isCall ? Kind.CALL : Kind.PUT, price(mark), on.kind() == Kind.FUTURE ? on.multiplier() : 100, parts[0],
                price(strike), EXPIRIES.get(parts[1]), 0, Rates.DEFAULT, Instrument.ALWAYS_LIQUID, on.currency(), "main"));
        if (name.startsWith("IDX")) {
            list(((InstrumentChange) terms(name + " settles=pm")).applyTo(listed.get(name), listed::get));
        }
    }

    static Instrument plain(String name, Kind kind, double mark, String multiplier, Rates rates, long liquid, String currency) {
        return new Instrument(name, kind, price(mark), Multiplier.parse(multiplier), null, 0, null, 0, rates, liquid, currency, "main", null);
    }

    static void list(Instrument terms) {
        listed.put(terms.instrument(), terms);
        marks.put(terms.instrument(), (double) terms.price() / ONE);
    }

    static Fill fill(String account, String instrument, long quantity, double price) {
        return new Fill("oms", ++sequence, account, "", instrument, quantity, price(price), nowNs);
    }

    static void epoch(String... names) {
        Marks.Builder moved = new Marks.Builder(names.length + 1);
        Arrays.stream(names).sorted(Comparator.comparing(TradingDays::id)).forEach(name -> moved.add(id(name), price(marks.get(name)), nowNs));
        commit(chain.encode(Epoch.of(nowNs, moved.build()), epochs++ % 50 == 0));
    }

    static Applied send(Input... inputs) {
        commit(new EntryTime(nowNs));
        Applied applied = commit(new Timed(nowNs, new Records(random.nextLong(), List.of(inputs))));
        applied.reasons().forEach((at, reason) -> System.out.println(inputs[at].getClass().getSimpleName() + ": " + reason));
        return applied;
    }

    static Applied commit(Body given) {
        // A rig takes each undated input for an edit, so the journal must too.
        Body body = (Body) callTestHelper("Rig", "asEdits", given);
        files.commit(body);
        Applied applied = rig.apply(body);
        if (!applied.heldDeliveries().isEmpty()) {
            // A rig books these by itself, where a node journals them. No snapshot follows, as the files' rig now counts them twice.
            files.commit(new HeldDeliveries(applied.heldDeliveries()));
        }
        if ((body instanceof Timed timed ? timed.body() : body) instanceof Records records) {
            IntStream.range(0, records.inputCount()).filter(at -> applied.outcomes().get(at) == Outcome.SAVED)
                    .forEach(at -> unsaved.remove(InputKind.of(records.inputs().get(at))));
        }
        census().forEach(it -> it.margin().reasons().forEach(reason -> raised.add(reason.cause())));
        return applied;
    }

    static List<TaggedValuation> census() {
        return rig.<Census>await(rig.ledger::census).accounts();
    }

    static int id(String name) {
        return rig.ledger.names().instruments().id(name);
    }

    static long price(double value) {
        return Math.round(value * 10_000) * (ONE / 10_000);
    }
}
