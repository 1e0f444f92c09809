package org.shortfall.harness.history.judge;

import java.math.BigDecimal;
import java.time.Duration;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.shortfall.cluster.ClusterConfig;
import org.shortfall.model.Account;
import org.shortfall.model.CutOff;
import org.shortfall.model.Decimals;
import org.shortfall.model.Dismissal;
import org.shortfall.model.Execution;
import org.shortfall.model.ExecutionBust;
import org.shortfall.model.ExecutionId;
import org.shortfall.model.Expiry;
import org.shortfall.model.Fill;
import org.shortfall.model.FillBust;
import org.shortfall.model.Input;
import org.shortfall.model.Instrument;
import org.shortfall.model.LoadNotice;
import org.shortfall.model.Method;
import org.shortfall.model.OpeningPosition;
import org.shortfall.model.PriceConfirmation;
import org.shortfall.model.Quantity;
import org.shortfall.model.Reason;
import org.shortfall.model.RiskTerms;
import org.shortfall.model.Side;
import org.shortfall.model.Stated;
import org.shortfall.model.Tick;
import org.shortfall.model.Times;
import org.shortfall.model.UnbookedReport;

/**
 * A doubt that the checker raises and ends on purpose, on an instrument and accounts of its own. In each shard it must
 * flag one account, the subject, and not the bystander. A bystander holds the same instrument, or is flat across two books
 * if the instrument is what is doubted.
 */
public final class StagedDoubt {
    /** How a doubt comes about. */
    public enum Script {
        UNDEFINED_INSTRUMENT(Reason.Cause.SUSPENSE, false),
        BUST_BEFORE_ITS_TRADE(Reason.Cause.SUSPENSE, false),
        REJECTED_REPORT(Reason.Cause.REJECTED_REPORT, false),
        ALTERED_REPEAT(Reason.Cause.CONFLICT, false),
        FILL_FAR_FROM_THE_MARK(Reason.Cause.SUSPECT_FILL, false),
        INTERRUPTED_LOAD(Reason.Cause.HALF_LOADED, false),
        FILL_BEFORE_AN_UNDATED_OPENING(Reason.Cause.UNDATED_OPENING, false),
        CONFIRMED_JUMP(Reason.Cause.SUSPECT_MARK, true),
        MISPRINT(Reason.Cause.SUSPECT_MARK, true),
        MISSED_EXPIRY(Reason.Cause.UNSETTLED_EXPIRY, true),
        WRONG_FEED(Reason.Cause.NEVER_PRICED, true);

        private final Reason.Cause cause;
        private final boolean doubtsInstrument;

        Script(Reason.Cause cause, boolean doubtsInstrument) {
            this.cause = cause;
            this.doubtsInstrument = doubtsInstrument;
        }

        public Reason.Cause cause() {
            return cause;
        }
    }

    /** One of the doubt's accounts. */
    public record Party(String account, int shard, boolean isSubject) {}

    private static final long PRICE = 100 * Decimals.ONE;
    private static final BigDecimal AMPLE_CASH = BigDecimal.valueOf(1_000_000);

    /** Longer than any run, outage or step of a clock. */
    private static final long LONG_NS = Duration.ofDays(2).toNanos();

    private final Script script;
    private final String name;
    private final long timeNs;
    private final List<Party> parties = new ArrayList<>();

    /** {@code name} is that of its instrument and its source, and begins those of its accounts. */
    public StagedDoubt(Script script, String name, long timeNs, ClusterConfig cluster) {
        this.script = script;
        this.name = name;
        this.timeNs = timeNs;
        for (int shard = 1; shard <= cluster.shardCount(); shard++) {
            parties.add(new Party(nameIn(shard, name + "-subject-", cluster), shard, true));
            parties.add(new Party(nameIn(shard, name + "-bystander-", cluster), shard, false));
        }
    }

    public Script script() {
        return script;
    }

    public List<Party> parties() {
        return List.copyOf(parties);
    }

    public List<Party> subjects() {
        return parties.stream().filter(Party::isSubject).toList();
    }

    /** Inputs that raise no doubt, in order, with every account before any holding. */
    public List<Input> opening() {
        List<Input> inputs = new ArrayList<>(List.of(terms(name, Instrument.MANUAL_FEED)));
        for (Party party : parties) {
            // An outage can hold the opening up until after the time that its fills are given.
            if (script != Script.FILL_BEFORE_AN_UNDATED_OPENING) {
                inputs.add(CutOff.ofOpening(party.account, timeNs - 1));
            }
            inputs.add(Account.complete(party.account, Method.RULES, AMPLE_CASH));
        }
        for (Party party : parties) {
            inputs.add(new OpeningPosition(party.account, "", name, Quantity.of(1), PRICE));
            if (script.doubtsInstrument && !party.isSubject) {
                inputs.add(new OpeningPosition(party.account, "hedge", name, Quantity.of(-1), PRICE));
            }
        }
        if (script == Script.ALTERED_REPEAT) {
            inputs.addAll(forSubjects(subject -> fill(subject, name, PRICE)));
        }
        return inputs;
    }

    public List<Input> raising() {
        return switch (script) {
            case UNDEFINED_INSTRUMENT -> forSubjects(subject -> fill(subject, undefined(), PRICE));
            case BUST_BEFORE_ITS_TRADE ->
                forSubjects(subject -> new ExecutionBust(execution(subject).id().withExecId("bust"), "trade"));
            case REJECTED_REPORT ->
                forSubjects(subject ->
                        new UnbookedReport(name, today(), "trade", subject.account, Side.BUY, name, "it was staged"));
            case ALTERED_REPEAT -> forSubjects(subject -> fill(subject, name, PRICE + 1));
            case FILL_FAR_FROM_THE_MARK -> forSubjects(subject -> fill(subject, name, 20 * PRICE));
            case INTERRUPTED_LOAD -> forSubjects(subject -> new LoadNotice(subject.account, timeNs, false));
            case FILL_BEFORE_AN_UNDATED_OPENING ->
                forSubjects(subject ->
                        new Fill(name, subject.shard, subject.account, "", name, 1, PRICE, timeNs - LONG_NS));
            case MISPRINT, CONFIRMED_JUMP -> List.of(new Tick(name, 10 * PRICE, timeNs - 1).goodUntil(Long.MAX_VALUE));
            case MISSED_EXPIRY ->
                List.of(Stated.asEdit(terms(name, Instrument.MANUAL_FEED).withExpiry(today().minusDays(3))));
            case WRONG_FEED -> List.of(Stated.asEdit(terms(name, TickScript.feedName(TickScript.STEADY_FEED))));
        };
    }

    /** {@code listedAt} gives the position under which the list of doubts has a subject's. */
    public List<Input> ending(Function<Party, Long> listedAt) {
        return switch (script) {
            case UNDEFINED_INSTRUMENT -> List.of(terms(undefined(), Instrument.MANUAL_FEED));
            case BUST_BEFORE_ITS_TRADE, REJECTED_REPORT -> forSubjects(this::execution);
            case ALTERED_REPEAT ->
                forSubjects(subject -> new Dismissal(subject.account, listedAt.apply(subject), "check", "staged"));
            case FILL_FAR_FROM_THE_MARK ->
                forSubjects(subject -> new FillBust(name + "-desk", subject.shard, fill(subject, name, 20 * PRICE)));
            case INTERRUPTED_LOAD -> forSubjects(subject -> new LoadNotice(subject.account, timeNs, true));
            case FILL_BEFORE_AN_UNDATED_OPENING ->
                forSubjects(subject -> CutOff.ofOpening(subject.account, timeNs - LONG_NS - 1));
            case CONFIRMED_JUMP -> List.of(new PriceConfirmation(name, "check", "staged", timeNs + LONG_NS));
            case MISPRINT -> List.of(new Tick(name, PRICE, timeNs).goodUntil(Long.MAX_VALUE));
            case MISSED_EXPIRY -> List.of(new Expiry(name, PRICE));
            case WRONG_FEED -> List.of(Stated.asEdit(terms(name, Instrument.MANUAL_FEED)));
        };
    }

    /** Whether the reason has this doubt's cause, and names its instrument or its input. */
    public boolean isNamedBy(Reason reason) {
        return reason.cause() == script.cause
                && switch (script) {
                    case INTERRUPTED_LOAD -> !reason.input().isEmpty();
                    case FILL_BEFORE_AN_UNDATED_OPENING -> true;
                    case MISPRINT, CONFIRMED_JUMP, MISSED_EXPIRY, WRONG_FEED ->
                        reason.instrument().equals(name);
                    case UNDEFINED_INSTRUMENT -> reason.instrument().equals(undefined());
                    case BUST_BEFORE_ITS_TRADE, REJECTED_REPORT, ALTERED_REPEAT, FILL_FAR_FROM_THE_MARK ->
                        reason.input().contains("of source " + name);
                };
    }

    /** Whether it is the note that the manual promises once this doubt's price, which was set by hand, is five minutes old. */
    boolean isDatedBy(Reason reason, long shardTimeNs) {
        return reason.cause() == Reason.Cause.HAND_PRICE
                && List.of(name, undefined()).contains(reason.instrument())
                && shardTimeNs - timeNs >= Duration.ofMinutes(5).toNanos();
    }

    @Override
    public String toString() {
        return script + " " + name;
    }

    private List<Input> forSubjects(Function<Party, Input> input) {
        return subjects().stream().map(input).toList();
    }

    private Fill fill(Party subject, String instrument, long price) {
        return new Fill(name, subject.shard, subject.account, "", instrument, 1, price, timeNs);
    }

    private Execution execution(Party subject) {
        return new Execution(
                new ExecutionId(name, today(), "trade", subject.account, Side.BUY), "", name, 1, PRICE, timeNs);
    }

    private String undefined() {
        return name + "-undefined";
    }

    private LocalDate today() {
        return LocalDate.ofInstant(Times.toInstant(timeNs), ZoneOffset.UTC);
    }

    /** A future, as that can both be misprinted and expire. */
    private static Instrument terms(String instrument, String feed) {
        return Instrument.future(instrument, PRICE, 1, 10 * Decimals.ONE)
                .withFeed(feed)
                .withRisk(RiskTerms.ofGoodUntil(Long.MAX_VALUE));
    }

    private static String nameIn(int shard, String prefix, ClusterConfig cluster) {
        return IntStream.iterate(0, n -> n + 1)
                .mapToObj(n -> prefix + n)
                .filter(account -> cluster.shardOf(account) == shard)
                .findFirst()
                .orElseThrow();
    }
}
