package org.shortfall.ledger.core;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.model.Decimals.ONE;

import java.lang.reflect.Proxy;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.shortfall.ledger.Inputs;
import org.shortfall.ledger.RiskJournal;
import org.shortfall.ledger.effects.Effects;
import org.shortfall.ledger.snapshot.Chunk;
import org.shortfall.ledger.snapshot.FrozenSections;
import org.shortfall.ledger.state.ShardState;
import org.shortfall.model.CashMovement;
import org.shortfall.model.CloseSource;
import org.shortfall.model.CutOff;
import org.shortfall.model.Dividend;
import org.shortfall.model.Expiry;
import org.shortfall.model.Fill;
import org.shortfall.model.FillBust;
import org.shortfall.model.Input;
import org.shortfall.model.Instrument;
import org.shortfall.model.Kind;
import org.shortfall.model.Multiplier;
import org.shortfall.model.OpeningPosition;
import org.shortfall.model.OptionAdjustment;
import org.shortfall.model.PriceOverride;
import org.shortfall.model.Side;
import org.shortfall.model.Split;
import org.shortfall.model.SymbolChange;
import org.shortfall.model.Tick;
import org.shortfall.model.Times;
import org.shortfall.model.Version;
import org.shortfall.protocol.Activation;
import org.shortfall.protocol.Body;
import org.shortfall.protocol.EntryTime;
import org.shortfall.protocol.FillDetails;
import org.shortfall.protocol.Postings;
import org.shortfall.protocol.Records;
import org.shortfall.storage.identities.IdentityStore;

/** The core must do with a fill just what the back office would, whatever has happened since its account and instrument were cleared. */
class TradingCoreTest {
    private static final long SECOND = 1_000_000_000L;
    private static final List<String> ACCOUNTS = List.of("A", "B", "C");
    private static final List<String> INSTRUMENTS =
            List.of("X", "Y", "Z", "X     270115C00100000", "X     270115C00050000", "F");

    private int bookedByCore;

    /** Notes what a shard does. */
    private final class Shard {
        final List<String> effects = new ArrayList<>();
        final ShardState state;

        Shard(boolean usesCore) {
            Effects recorder = (Effects) Proxy.newProxyInstance(
                    Effects.class.getClassLoader(), new Class<?>[] {Effects.class}, (_, method, args) -> {
                        switch (method.getName()) {
                            case "watchesEachInput" -> {
                                return !usesCore;
                            }
                            case "beforeInput" -> {}
                            default -> note(method.getName(), args == null ? new Object[0] : args);
                        }
                        return null;
                    });
            state = new ShardState(1, recorder, IdentityStore.temporary());
            if (!usesCore) {
                state.sections.postings.follow(_ -> {});
            }
        }

        private void note(String effect, Object[] args) {
            effects.add(effect
                    + Stream.of(args)
                            .map(arg ->
                                    arg instanceof Number ? arg : arg.getClass().getSimpleName())
                            .toList());
            if (effect.equals("trade")
                    && StackWalker.getInstance()
                            .walk(frames -> frames.anyMatch(
                                    frame -> frame.getMethodName().equals("book")
                                            && frame.getClassName().endsWith("TradingCore")))) {
                bookedByCore++;
            }
        }

        List<Object> apply(Body body) {
            effects.clear();
            Verdicts verdicts = state.judge(ByteBuffer.wrap(body.encode()));
            return List.of(state.tag(), verdicts.outcomes(), verdicts.reasons(), List.copyOf(effects));
        }

        long hash() {
            List<Chunk> chunks = new ArrayList<>();
            for (FrozenSections sections = state.freeze(chunks::add); !sections.isWritten(); ) {
                sections.writeNext();
            }
            return chunks.stream().mapToLong(Chunk::hash).sum();
        }
    }

    @Test
    void liveFillsAmongEveryKindOfAction() {
        for (int seed = 0; seed < 300; seed++) {
            compare(new Day(seed, 0).bodies(), seed);
        }
        assertThat(bookedByCore).isGreaterThan(10_000);
    }

    @Test
    void aBacklogAmongEveryKindOfAction() {
        int first = Integer.getInteger("firstSeed", 0);
        for (int seed = first; seed < first + Integer.getInteger("seeds", 300); seed++) {
            compare(new Day(seed, 20).bodies(), seed);
        }
        assertThat(bookedByCore).isGreaterThan(10_000);
    }

    @Test
    void aBacklogOfChargedExecutionsAmongMergersStatementsAndPayments() {
        int first = Integer.getInteger("firstSeed", 0);
        for (int seed = first; seed < first + Integer.getInteger("seeds", 300); seed++) {
            compare(new Day(seed, 20).withExecutions().bodies(), seed);
        }
        assertThat(bookedByCore).isGreaterThan(5_000);
    }

    /** A backlog drains at the peak only if the core books it. */
    @Test
    void laterInputsAboutOtherAccountsAndStocksLeaveABacklogToTheCore() {
        long nowNs = 1_790_000_000 * SECOND;
        long beforeNs = nowNs - 600 * SECOND;
        String call = INSTRUMENTS.get(3);
        List<Input> definitions = List.of(
                Inputs.account("A", 1_000),
                Instrument.stock("X", 100 * ONE),
                Instrument.stock("Y", 100 * ONE),
                Instrument.option(call, Kind.CALL, 5 * ONE, "X", 100 * ONE));
        List<Input> later = List.of(
                new CutOff("B", nowNs, true),
                Inputs.account("B", 1_000),
                Inputs.account("C", 1_000),
                new Dividend("agent", 1, "Y", ONE, nowNs - SECOND),
                new Split("agent", 2, "Y", 2, 1, nowNs, nowNs),
                new SymbolChange("Y", "Z", nowNs));
        List<Fill> backlog = new ArrayList<>();
        for (int age = 60; age > 10; age--) {
            backlog.add(new Fill("venue", 100 + age, "A", "", "X", 1, 100 * ONE, nowNs - age * SECOND));
            backlog.add(new Fill("venue", 200 + age, "A", "", call, 1, 5 * ONE, nowNs - age * SECOND));
        }

        compare(
                List.of(
                        new EntryTime(beforeNs),
                        new Records(1, definitions),
                        Inputs.epoch(0, 100, beforeNs),
                        new Records(2, List.of(new Fill("venue", 1, "A", "", "X", 1, 100 * ONE, beforeNs))),
                        new EntryTime(nowNs),
                        Inputs.epoch(0, 100, nowNs),
                        new Records(3, later),
                        Inputs.fills(backlog)),
                0);

        assertThat(bookedByCore).isEqualTo(backlog.size());
    }

    @Test
    void fillsAmongOddInputs() {
        for (int seed = 0; seed < 40; seed++) {
            compare(RiskJournal.of(seed, 200), seed);
        }
        assertThat(bookedByCore).isPositive();
    }

    private void compare(List<Body> journal, int seed) {
        Shard withCore = new Shard(true);
        Shard without = new Shard(false);
        List<Version> versions = List.of(Version.values());
        Version version = seed % 2 == 0 ? Version.CURRENT : versions.get(seed / 2 % versions.size());
        for (Body body : Stream.concat(Stream.of(new Activation(version)), journal.stream())
                .toList()) {
            assertThat(withCore.apply(body)).as("seed %d", seed).isEqualTo(without.apply(body));
        }
        assertThat(withCore.hash()).as("seed %d", seed).isEqualTo(without.hash());
    }

    /** Batches of mostly plain fills, dated around the present, with one other input between any two. */
    private static final class Day {
        private final Random random;
        private final int mostSecondsQueued;
        private long nowNs = 1_790_000_000 * SECOND;
        private long sequence;
        private boolean hasExecutions;

        Day(long seed, int mostSecondsQueued) {
            this.mostSecondsQueued = mostSecondsQueued;
            random = new Random(seed * 0x9E3779B97F4A7C15L);
        }

        Day withExecutions() {
            hasExecutions = true;
            return this;
        }

        List<Body> bodies() {
            List<Body> bodies = new ArrayList<>(List.of(
                    new EntryTime(nowNs),
                    new Records(
                            1,
                            List.of(
                                    Inputs.account("A", 1_000),
                                    Inputs.account("B", -1_000),
                                    Instrument.stock("X", 100 * ONE),
                                    Instrument.stock("Y", 100 * ONE),
                                    Instrument.future("F", 100 * ONE, 10, ONE),
                                    Instrument.option(INSTRUMENTS.get(3), Kind.CALL, 5 * ONE, "X", 100 * ONE),
                                    Instrument.option(INSTRUMENTS.get(4), Kind.CALL, 50 * ONE, "X", 50 * ONE)))));
            for (int step = 0; step < 25; step++) {
                nowNs += SECOND;
                bodies.add(new EntryTime(nowNs));
                if (random.nextInt(3) > 0) {
                    bodies.add(Inputs.epoch(0, 100, nowNs));
                }
                bodies.add(Inputs.fills(Stream.generate(this::fill).limit(20).toList()));
                bodies.add(new Records(random.nextLong(), List.of(other())));
                if (hasExecutions) {
                    bodies.add(new Records(random.nextLong(), List.of(ofTheBackOffice())));
                    bodies.add(executions());
                }
            }
            return bodies;
        }

        private Fill fill() {
            String instrument = pick(INSTRUMENTS);
            long price =
                    random.nextInt(10) == 0 ? random.nextInt(-50, 400) : instrument.equals(INSTRUMENTS.get(3)) ? 5 : 60;
            long number = random.nextInt(20) == 0 ? random.nextLong(sequence + 1) : ++sequence;
            long queuedNs = mostSecondsQueued == 0 ? 0 : random.nextInt(mostSecondsQueued) * SECOND;
            return new Fill("venue", number, pick(ACCOUNTS), "", instrument, 1, price * ONE, timeNs() - queuedNs);
        }

        /** In the columns that a FIX session's reports come in. */
        private Postings executions() {
            Postings batch = new Postings(Postings.Type.EXECUTIONS, 0);
            for (int row = 0; row < 20; row++) {
                Fill fill = fill();
                batch.addExecution(
                        batch.addLiteral("fix"),
                        fill.timeNs() / Times.NS_PER_DAY,
                        batch.addLiteral(fill.account()),
                        random.nextBoolean() ? Side.BUY : Side.SELL,
                        batch.addLiteral(""),
                        batch.addLiteral(fill.instrument()),
                        fill.exactQuantity().millionths(),
                        fill.price(),
                        fill.timeNs());
                batch.executions().execIds().add("E" + fill.sequence());
                batch.executions().orders().add(random.nextInt(4) == 0 ? "" : "O" + random.nextInt(30));
            }
            FillDetails details = batch.executions().details();
            for (int row = 0; row < 20; row++) {
                byte[] tradeId = ("T" + random.nextInt(3000)).getBytes(UTF_8);
                details.setTradeId(row, tradeId, 0, random.nextBoolean() ? 0 : tradeId.length);
                if (random.nextBoolean()) {
                    details.addCharge(row, new FillDetails.ChargeType("commission", ""), random.nextInt(-1, 4) * ONE);
                }
            }
            return batch;
        }

        private Input ofTheBackOffice() {
            String stock = pick(INSTRUMENTS.subList(0, 3));
            String account = pick(ACCOUNTS);
            return switch (random.nextInt(10)) {
                case 0 ->
                    new SymbolChange(
                            stock,
                            stock.equals("Y") ? "Z" : "Y",
                            timeNs(),
                            random.nextBoolean() ? SymbolChange.Type.MERGER : SymbolChange.Type.RENAME);
                case 1, 2 ->
                    new Dividend("agent", ++sequence, stock, random.nextInt(1, 4) * ONE, timeNs())
                            .asRegular()
                            .payableAt(nowNs + random.nextInt(3, 20) * SECOND);
                case 3 ->
                    random.nextBoolean() ? CutOff.ofOpening(account, timeNs()) : new CutOff(account, timeNs(), false);
                case 4 -> new OpeningPosition(account, "", stock, 10);
                default ->
                    new CashMovement(
                            "bank",
                            ++sequence,
                            account,
                            BigDecimal.valueOf(random.nextInt(1, 30)),
                            "USD",
                            timeNs(),
                            random.nextBoolean() ? CashMovement.Purpose.DIVIDEND : null);
            };
        }

        private Input other() {
            String stock = pick(INSTRUMENTS.subList(0, 2));
            return switch (random.nextInt(16)) {
                case 0 ->
                    new Split(
                            "agent",
                            ++sequence,
                            stock,
                            random.nextBoolean() ? 2 : 5,
                            random.nextInt(4) > 0 ? 1 : 3,
                            timeNs(),
                            nowNs);
                case 1 -> new Dividend("agent", ++sequence, stock, ONE + sequence, timeNs());
                case 2 -> new CutOff(pick(ACCOUNTS), timeNs(), true);
                case 3 -> new OpeningPosition(pick(ACCOUNTS), "loaded", stock, 10);
                case 4 ->
                    new OptionAdjustment(
                            INSTRUMENTS.get(3),
                            "X1    270115C00100000",
                            null,
                            null,
                            Multiplier.of(83),
                            timeNs(),
                            nowNs);
                case 5 -> new Expiry(pick(INSTRUMENTS), 0);
                case 6, 13, 14 -> new SymbolChange(stock, pick(List.of(stock.equals("X") ? "Y" : "X", "Z")), timeNs());
                case 15 -> Instrument.stock(stock, 100 * ONE);
                case 7 -> random.nextBoolean() ? Instrument.index("Z", 100 * ONE) : Instrument.stock("Z", 100 * ONE);
                case 8 -> Inputs.account("C", -5);
                case 9 -> new PriceOverride(stock, 10 * ONE, "ann", "bad print", nowNs);
                case 10 ->
                    new FillBust("desk", sequence, new Fill("venue", sequence + 2, "A", "", "X", 1, 60 * ONE, nowNs));
                case 11 -> new CloseSource(random.nextInt(8) == 0 ? "venue" : "other");
                default -> new Tick(stock, random.nextLong(10, 300) * ONE, nowNs);
            };
        }

        private long timeNs() {
            return nowNs + random.nextInt(-4, 3) * SECOND;
        }

        private String pick(List<String> names) {
            return names.get(random.nextInt(names.size()));
        }
    }
}
