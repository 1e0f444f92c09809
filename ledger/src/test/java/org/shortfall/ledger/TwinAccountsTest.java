package org.shortfall.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.ledger.Desk.SECOND;
import static org.shortfall.model.Decimals.ONE;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.shortfall.ledger.backoffice.definitions.FirmValues;
import org.shortfall.model.AccountChange;
import org.shortfall.model.Alias;
import org.shortfall.model.Dividend;
import org.shortfall.model.Expiry;
import org.shortfall.model.FirmOrder;
import org.shortfall.model.GapDismissal;
import org.shortfall.model.HouseRates;
import org.shortfall.model.Input;
import org.shortfall.model.Margin;
import org.shortfall.model.PriceConfirmation;
import org.shortfall.model.PriceOverride;
import org.shortfall.model.Reason;
import org.shortfall.model.Scenarios;
import org.shortfall.model.Schedule;
import org.shortfall.model.Split;
import org.shortfall.model.Stated;
import org.shortfall.model.SymbolChange;
import org.shortfall.model.Tick;
import org.shortfall.model.Version;
import org.shortfall.protocol.Activation;
import org.shortfall.protocol.Restoration;
import org.shortfall.protocol.service.FirmState;

/** Accounts that hold the same in two shards agree, or are flagged, after an upgrade and a recovery at any position. */
class TwinAccountsTest {
    private static final int STEPS = 12;
    private static final long RECOVERED_S = 1_800_000_000;
    private static final List<Input> REUSE = List.of(
            Inputs.stock("OLD", 10),
            new SymbolChange("OLD", "NEW", 20 * SECOND, SymbolChange.Type.RENAME),
            Rows.terms("NEW long_rate=0.9 stated_at=30"),
            Inputs.stock("IPO", 10),
            new SymbolChange("IPO", "OLD", 50 * SECOND, SymbolChange.Type.RENAME));

    static Stream<Arguments> seeds() {
        int first = Integer.getInteger("twins.first", 0);
        return IntStream.range(first, first + Integer.getInteger("twins.seeds", 200))
                .boxed()
                .flatMap(seed -> Stream.of(Arguments.of(seed, Version.V7), Arguments.of(seed, Version.CURRENT)));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aRecoveryMayEndOnlyOnceTwinsAgreeAndDoesOnceAllIsSentAgain(int seed, Version version) {
        Random random = new Random(new Random(seed).nextLong());
        ShardPair shards = new ShardPair(Version.V6);
        shards.decide(5, schedule(30, 5));
        shards.carry();
        for (Desk shard : List.of(shards.first, shards.second)) {
            shard.send(new AccountChange("A", null, null, null, Stated.WHEN_SENT, "S"));
        }
        Desk lost = random.nextBoolean() ? shards.first : shards.second;
        int upgradeAt = random.nextInt(STEPS);
        int backupAt = random.nextInt(STEPS);
        List<byte[]> backup = List.of();
        List<Input> story = new ArrayList<>();
        for (int step = 0; step < STEPS; step++) {
            if (step == upgradeAt) {
                shards.second.rig.apply(new Activation(version));
                shards.first.rig.apply(new Activation(version));
            }
            backup = step == backupAt ? lost.rig.snapshot().chunks : backup;
            story.add(input(random, step + 1, 100 + 10 * step));
            shards.decide(100 + 10 * step, story.getLast());
            shards.carry();
            assertTwinsAgree(shards, story);
            assertThat(stateOf(shards.second)).isEqualTo(stateOf(shards.first));
        }

        lost.rig = Rig.restored(backup, 2, 99);
        lost.rig.apply(new Activation(version));
        lost.rig.apply(new Restoration(RECOVERED_S));
        // The statement shows a lost split, so the operator misses none.
        sendAgain(shards, story.stream().filter(input -> input instanceof Split || random.nextBoolean()));
        if (objection(shards).isEmpty()) {
            assertTwinsAgree(shards, story);
        }

        sendAgain(shards, story.stream());
        if (objection(shards).isPresent() && story.stream().anyMatch(Split.class::isInstance)) {
            // A row in the old shares can't follow its split, so the operator states those figures anew.
            sendAgain(
                    shards,
                    Stream.of(
                            Rows.terms("X liquid_quantity=500 addon_rate=0.1 stated_at=300"),
                            vector(2).statedAt(300 * SECOND)));
        }
        assertThat(objection(shards)).as("%s", story).isEmpty();
        assertTwinsAgree(shards, story);
    }

    @Test
    @ExpectedToFail(value = "The shards still differ in the option", withExceptions = AssertionError.class)
    void aRecoveryEndsAfterAVectorAndTwoSplitsAreSentAgain() {
        aRecoveryMayEndOnlyOnceTwinsAgreeAndDoesOnceAllIsSentAgain(100279, Version.CURRENT);
    }

    @Test
    @ExpectedToFail(value = "The shards have the override in different shares", withExceptions = AssertionError.class)
    void aRecoveryEndsAfterAnOverrideAndASplitAreSentAgain() {
        aRecoveryMayEndOnlyOnceTwinsAgreeAndDoesOnceAllIsSentAgain(101296, Version.CURRENT);
    }

    static Stream<List<? extends Input>> losses() {
        return Stream.of(
                List.of(Rows.terms("X long_rate=0.9 stated_at=10")),
                List.of(schedule(90, 10)),
                SpanFilesTest.file(0, 300, "USD"),
                List.of(vector(6)),
                List.of(new Expiry("C", 10 * ONE)),
                List.of(new PriceOverride("X", 95 * ONE, "kim", "halted", 10 * SECOND)),
                List.of(ContractDesk.split(1, 2, 1, 500, 10)),
                List.of(new Dividend("dividends", 1, "X", ONE, 500 * SECOND)));
    }

    @ParameterizedTest
    @MethodSource("losses")
    void whatNoStatementShowsKeepsARecoveryOpenUntilItIsBack(List<Input> inputs) {
        ShardPair shards = new ShardPair();
        shards.decide(20, inputs.toArray(Input[]::new));
        shards.lose();
        shards.second.rig.apply(new Restoration(RECOVERED_S));
        assertThat(objection(shards)).isPresent();

        sendAgain(shards, inputs.stream());
        assertThat(objection(shards)).isEmpty();
    }

    @ParameterizedTest
    @MethodSource("losses")
    void anExceptionCoversOnlyItsInstrumentAndTheOptionsOnIt(List<Input> inputs) {
        ShardPair shards = new ShardPair();
        shards.decide(10, Inputs.stock("OTHER", 10));
        shards.carry();
        shards.decide(20, inputs.toArray(Input[]::new));
        shards.lose();
        shards.second.rig.apply(new Restoration(RECOVERED_S));

        assertThat(objection(shards, "OTHER", "UNDEFINED")).isPresent();
        assertThat(objection(shards, "X").isEmpty())
                .isEqualTo(FirmOrder.instrumentOf(inputs.getFirst()).isPresent());
    }

    @Test
    void aLostRenameDoesNotHideALostRate() {
        ShardPair shards = new ShardPair();
        Input stock = Inputs.stock("OLD", 10);
        Input rename = new SymbolChange("OLD", "NEW", 20 * SECOND, SymbolChange.Type.RENAME);
        Input rate = Rows.terms("NEW long_rate=0.9 stated_at=20");
        shards.decide(10, stock);
        shards.carry();
        shards.decide(20, rename, rate);
        shards.lose();
        shards.second.rig.apply(new Restoration(RECOVERED_S));

        assertThat(objection(shards).orElseThrow()).contains("OLD");
        sendAgain(shards, Stream.of(rename));
        assertThat(objection(shards).orElseThrow()).contains("NEW");
        sendAgain(shards, Stream.of(rate));
        assertThat(objection(shards)).isEmpty();
    }

    /** The operator first sends only some of the lost inputs: those whose bits are set. */
    @ParameterizedTest
    @MethodSource("partsOfAReuse")
    void norDoesATickerThatANewListingHasTakenSince(int resent) {
        ShardPair shards = new ShardPair();
        loseReuse(shards, 1);

        sendAgain(
                shards,
                IntStream.range(0, REUSE.size())
                        .filter(i -> (resent >> i & 1) != 0)
                        .mapToObj(REUSE::get));
        assertThat(objection(shards)).isPresent();
    }

    static IntStream partsOfAReuse() {
        return IntStream.range(0, (1 << (REUSE.size() - 1)) - 1).map(bits -> bits << 1);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4})
    void aReusedTickerAgreesOnceAllIsSentAgain(int kept) {
        ShardPair shards = new ShardPair();
        loseReuse(shards, kept);

        sendAgain(shards, REUSE.stream());
        assertThat(objection(shards)).isEmpty();
    }

    /** The second shard is recovered with only the first few of these inputs. */
    private static void loseReuse(ShardPair shards, int kept) {
        for (int step = 0; step < REUSE.size(); step++) {
            shards.decide(10 + 10 * step, REUSE.get(step));
            if (step < kept) {
                shards.carry();
            }
        }
        shards.lose();
        shards.second.rig.apply(new Restoration(RECOVERED_S));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLostOptionThatOwesTermsKeepsARecoveryOpenUntilItIsAdjustedOrConfirmed(boolean isAdjusted) {
        ShardPair shards = new ShardPair();
        String put = "P kind=put underlying=X strike=120 price=25 expiry=1970-06-19 stated_at=";
        Input dividend = new Dividend("dividends", 1, "X", 20 * ONE, 20 * SECOND);
        shards.decide(10, Rows.terms(put + 10));
        shards.decide(30, dividend);
        shards.lose();
        shards.second.rig.apply(new Restoration(RECOVERED_S));

        sendAgain(shards, Stream.of(dividend, Rows.terms(put + 200)));
        assertThat(objection(shards).orElseThrow()).contains("settlement of P.", "adjust or confirm");

        sendAgain(
                shards,
                Stream.of(
                        isAdjusted
                                ? ContractDesk.adjustment("P", null, "100", null, 20, 300)
                                : new PriceConfirmation("P", "kim", "its terms stand", 300 * SECOND)));
        assertThat(objection(shards)).isEmpty();
    }

    static Stream<Input> underAFormerSymbol() {
        return Stream.of(
                new Dividend("dividends", 1, "OLD", 4 * ONE, 15 * SECOND), new Tick("OLD", 8 * ONE, 15 * SECOND));
    }

    @ParameterizedTest
    @MethodSource("underAFormerSymbol")
    void anInputThatWaitsUnderAFormerSymbolKeepsARecoveryOpenUntilThatIsDefined(Input input) {
        ShardPair shards = resendWithNoFormerSymbol(input, SymbolChange.Type.RENAME);
        ContractDesk.restart(shards.second);
        assertThat(objection(shards).orElseThrow()).contains("inputs that wait for OLD.", "--except");

        sendAgain(shards, Stream.of(Rows.terms("OLD kind=stock price=10 stated_at=10")));
        assertThat(objection(shards)).isEmpty();
        for (Desk shard : List.of(shards.first, shards.second)) {
            shard.fill("A", "NEW", 100, "10", 12);
        }
        assertThat(shards.second.cash("A")).isEqualByComparingTo(shards.first.cash("A"));
        assertThat(shards.second.equity("A")).isEqualByComparingTo(shards.first.equity("A"));
    }

    @Test
    void aWaitUnderAMergedStockIsEndedByAnException() {
        ShardPair shards = resendWithNoFormerSymbol(new Tick("OLD", 8 * ONE, 15 * SECOND), SymbolChange.Type.MERGER);
        shards.second.fill("A", "OLD", 100, "10", 12);

        assertThat(objection(shards)).isPresent();
        assertThat(objection(shards, "OLD", "NEW")).isEmpty();
        shards.decide(310, new GapDismissal(GapDismissal.RECOVERY, "kim", "done", List.of("OLD", "NEW")));
        shards.carry();
        shards.second.rig.dismissUnverified();
        assertThat(stateOf(shards.second).isRecovering()).isFalse();
        assertThat(shards.second.rig.margin("A").incomplete()).isTrue();
    }

    @Test
    void soIsOneUnderAFormerSymbolWhichFlagsTheHoldersOfThePresentOne() {
        ShardPair shards = resendWithNoFormerSymbol(new Tick("OLD", 8 * ONE, 15 * SECOND), SymbolChange.Type.RENAME);
        shards.second.fill("A", "NEW", 100, "10", 40);

        assertThat(objection(shards, "X")).isPresent();
        assertThat(objection(shards, "OLD")).isPresent();
        assertThat(objection(shards, "OLD", "NEW")).isEmpty();
        shards.decide(310, new GapDismissal(GapDismissal.RECOVERY, "kim", "done", List.of("OLD", "NEW")));
        shards.carry();
        shards.second.rig.dismissUnverified();
        assertThat(ContractDesk.doubts(shards.second, "A")).containsExactly(Reason.Cause.DISPUTED_ACTION);
        assertThat(objection(shards)).isEmpty();
    }

    /** The second shard has lost OLD, which became NEW. The operator sends the rest again, and defines only NEW. */
    private static ShardPair resendWithNoFormerSymbol(Input input, SymbolChange.Type type) {
        ShardPair shards = new ShardPair();
        Input change = new SymbolChange("OLD", "NEW", 20 * SECOND, type);
        shards.decide(10, Rows.terms("OLD kind=stock price=10 stated_at=10"));
        if (type == SymbolChange.Type.MERGER) {
            shards.decide(10, Rows.terms("NEW kind=stock price=10 stated_at=10"));
        }
        shards.first.clock(30);
        shards.second.clock(30);
        shards.decide(30, input, change);
        shards.lose();
        shards.second.rig.apply(new Restoration(RECOVERED_S));
        sendAgain(shards, Stream.of(input, change, Rows.terms("NEW kind=stock price=10 stated_at=200")));
        return shards;
    }

    @Test
    void theHoldersOfAPriceSetByHandThatMayBeLostAreStale() {
        ShardPair shards = new ShardPair();
        shards.decide(
                10,
                Rows.terms("X feed=manual stated_at=10"),
                new Tick("X", 90 * ONE, 5 * SECOND).goodUntil(2 * RECOVERED_S * SECOND));
        shards.carry();
        assertThat(shards.second.rig.read("A").staleReasons()).isEmpty();
        shards.decide(20, new Tick("X", 80 * ONE, 15 * SECOND).goodUntil(2 * RECOVERED_S * SECOND));
        shards.lose();
        shards.second.rig.apply(new Restoration(RECOVERED_S));

        assertThat(shards.second.rig.read("A").staleReasons())
                .extracting(Reason::cause)
                .containsExactly(Reason.Cause.OLD_PRICE);
    }

    @Test
    void anOverrideWhosePriceIsInOtherSharesKeepsARecoveryOpen() {
        ShardPair shards = new ShardPair();
        shards.decide(20, new PriceOverride("X", 96 * ONE, "kim", "halted", 10 * SECOND));
        shards.decide(60, ContractDesk.split(1, 2, 1, 50, 60));
        shards.carry();
        shards.decide(70, new PriceOverride("X", 96 * ONE, "ann", "still halted", 65 * SECOND));
        shards.lose();
        shards.second.rig.apply(new Restoration(RECOVERED_S));

        assertThat(objection(shards).orElseThrow()).contains("the override of X");
    }

    @Test
    void anExceptionThatOneShardCannotFlagDoesNotCount() {
        ShardPair shards = new ShardPair();
        shards.decide(20, new Alias("X", "ISIN"), Rows.terms("X long_rate=0.9 stated_at=10"));
        shards.lose();
        shards.second.rig.apply(new Restoration(RECOVERED_S));

        assertThat(objection(shards, "ISIN")).isPresent();
    }

    @Test
    void aDifferenceThatNoResendEndsIsExceptedAndFlagsItsHoldersUntilConfirmed() {
        ShardPair shards = new ShardPair();
        List<byte[]> backup = shards.first.rig.snapshot().chunks;
        Input announced = ContractDesk.split(1, 2, 1, 500, 20);
        Input retyped = ContractDesk.split(2, 2, 1, 5000, 300);
        shards.decide(20, announced);
        shards.carry();
        shards.first.rig = Rig.restored(backup, 2, 99);
        shards.first.rig.apply(new Restoration(RECOVERED_S));
        sendAgain(shards, Stream.of(retyped, announced, retyped));
        shards.decide(305, new PriceConfirmation("X", "kim", "one split", 305 * SECOND));
        shards.carry();
        assertThat(objection(shards).orElseThrow()).contains("the coming splits of X", "--except");

        assertThat(objection(shards, "X")).isEmpty();
        shards.decide(310, new GapDismissal(GapDismissal.RECOVERY, "kim", "done", List.of("X")));
        shards.carry();
        assertThat(stateOf(shards.first).isRecovering()).isFalse();
        shards.first.rig.dismissUnverified();
        assertFlagsAfterRestart(shards, List.of(Reason.Cause.DISPUTED_ACTION));

        shards.decide(320, new PriceConfirmation("X", "kim", "put right", 320 * SECOND));
        shards.carry();
        assertFlagsAfterRestart(shards, List.of());
    }

    private static void assertFlagsAfterRestart(ShardPair shards, List<Reason.Cause> flags) {
        for (Desk shard : List.of(shards.first, shards.second)) {
            ContractDesk.restart(shard);
            assertThat(ContractDesk.doubts(shard, "A")).isEqualTo(flags);
            assertThat(ContractDesk.doubts(shard, "O")).isEqualTo(flags);
        }
    }

    private static Input input(Random random, int number, long timeS) {
        int percent = random.nextInt(30, 99);
        return switch (random.nextInt(9)) {
            case 0 -> Rows.terms("X long_rate=0.%d stated_at=%d".formatted(percent, timeS));
            case 1 -> Rows.terms("X short_rate=0.%d stated_at=%d".formatted(percent, timeS));
            case 2, 3 -> Rows.terms("X long_rate=0.%d short_rate=0.%<d stated_at=%d".formatted(percent, timeS));
            case 4 -> Rows.terms("X liquid_quantity=%d addon_rate=0.%<d stated_at=%d".formatted(percent, timeS));
            case 5 -> schedule(percent, timeS);
            case 6 -> new PriceOverride("X", percent * ONE, "kim", "halted", timeS * SECOND);
            case 7 -> vector(percent / 10).statedAt(timeS * SECOND);
            default -> ContractDesk.split(number, 2, 1, timeS, timeS);
        };
    }

    private static Scenarios vector(long gain) {
        return new Scenarios("C", Collections.nCopies(Scenarios.POINTS, gain * ONE), 100 * ONE);
    }

    private static Schedule schedule(int percent, long timeS) {
        Schedule.Row row =
                new Schedule.Row(Schedule.Target.INSTRUMENT, "X", HouseRates.ofLongRate(percent * ONE / 100));
        return new Schedule("S", BigDecimal.ZERO, List.of(row), timeS * SECOND);
    }

    private static void sendAgain(ShardPair shards, Stream<Input> inputs) {
        inputs.forEach(input -> {
            shards.decide(300, input);
            shards.carry();
        });
    }

    private static void assertTwinsAgree(ShardPair shards, List<Input> story) {
        for (String account : List.of("A", "O")) {
            Margin one = shards.first.rig.margin(account);
            Margin other = shards.second.rig.margin(account);
            if (!one.incomplete() && !other.incomplete()) {
                assertThat(other.equity()).as("%s", story).isEqualByComparingTo(one.equity());
                assertThat(other.requirement()).as("%s", story).isEqualByComparingTo(one.requirement());
            }
        }
    }

    static Optional<String> objection(ShardPair shards, String... excepted) {
        return stateOf(shards.first, excepted).objectionWith(stateOf(shards.second, excepted));
    }

    private static FirmState stateOf(Desk shard, String... excepted) {
        return shard.rig
                .<FirmValues>await(done -> shard.rig.ledger.firmValues(List.of(excepted), done))
                .fingerprints();
    }
}
