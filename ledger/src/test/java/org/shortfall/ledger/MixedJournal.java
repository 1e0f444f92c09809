package org.shortfall.ledger;

import static org.shortfall.model.Decimals.ONE;

import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.shortfall.model.Account;
import org.shortfall.model.CashMovement;
import org.shortfall.model.CloseSource;
import org.shortfall.model.Decimals;
import org.shortfall.model.Execution;
import org.shortfall.model.ExecutionBust;
import org.shortfall.model.ExecutionCorrection;
import org.shortfall.model.ExecutionId;
import org.shortfall.model.Expiry;
import org.shortfall.model.Fill;
import org.shortfall.model.FillBust;
import org.shortfall.model.FillCorrection;
import org.shortfall.model.Input;
import org.shortfall.model.Instrument;
import org.shortfall.model.IssueToken;
import org.shortfall.model.Kind;
import org.shortfall.model.Limits;
import org.shortfall.model.Method;
import org.shortfall.model.Multiplier;
import org.shortfall.model.OpeningPosition;
import org.shortfall.model.PriceOverride;
import org.shortfall.model.PriceRelease;
import org.shortfall.model.Quantity;
import org.shortfall.model.Rates;
import org.shortfall.model.RevokeToken;
import org.shortfall.model.Role;
import org.shortfall.model.Scenarios;
import org.shortfall.model.SettledRange;
import org.shortfall.model.Side;
import org.shortfall.model.Split;
import org.shortfall.model.Stated;
import org.shortfall.model.Tick;
import org.shortfall.protocol.Body;
import org.shortfall.protocol.Epoch;
import org.shortfall.protocol.Marks;
import org.shortfall.protocol.Records;

/**
 * Every kind of input on a few names, so that they meet: early, late and repeated. Odd seeds also change what
 * instruments are, and some draw figures at the limits or use hundreds of names. Two seeds in three have fractions.
 */
public final class MixedJournal {
    public static final List<String> ACCOUNTS = List.of("A", "B", "C", "D", "E");

    private static final List<String> STOCKS = List.of("ACME", "BETA", "SAP");
    public static final List<String> FEEDS = List.of("main", "other");
    public static final List<String> INSTRUMENTS = List.of("ACME", "BETA", "SAP", "CALL", "PUT", "OIL", "BOND", "EUR");

    /** Enough names of each kind to fill several pages of an account, and several slices of an epoch. */
    private static final int WIDE = 50;

    private final Random random;
    private final long startNs;
    private final long stepNs;
    private final boolean changesKinds;
    private final boolean reachesLimits;
    private final boolean hasFractions;
    private final int breadth;
    private final List<Body> bodies = new ArrayList<>();
    private final MarksSoFar marksSoFar = new MarksSoFar();
    private final List<Fill> fills = new ArrayList<>();
    private final List<Input> records = new ArrayList<>();

    private MixedJournal(long seed, long startNs, long stepNs) {
        this.startNs = startNs;
        this.stepNs = stepNs;
        random = new Random(seed * 0x9E3779B97F4A7C15L);
        changesKinds = seed % 2 == 1;
        reachesLimits = seed % 4 >= 2;
        hasFractions = seed % 3 != 0;
        breadth = seed % 5 == 4 ? WIDE : 1;
    }

    public static List<Body> of(long seed, int bodies) {
        return of(seed, bodies, 20_000_000_000L, 200_000_000);
    }

    /** Each body is meant to be sent {@code stepNs} after the last, and its inputs are dated around that time. */
    public static List<Body> of(long seed, int bodies, long startNs, long stepNs) {
        MixedJournal journal = new MixedJournal(seed, startNs, stepNs);
        while (journal.bodies.size() < bodies) {
            journal.bodies.add(journal.body());
        }
        return journal.bodies;
    }

    private Body body() {
        int draw = random.nextInt(20);
        if (draw < 3) {
            return Inputs.fills(some(this::fill));
        } else if (draw < 4) {
            return Inputs.openings(some(this::opening));
        } else if (draw < 14 || bodies.isEmpty()) {
            List<Input> inputs = some(this::record);
            records.addAll(inputs);
            return new Records(
                    random.nextLong(), inputs.stream().map(Stated::asEdit).toList());
        }
        return draw < 19 ? epoch() : pick(bodies);
    }

    private Input record() {
        return switch (random.nextInt(bodies.size() < 15 ? 8 : 26)) {
            case 0, 1 -> Account.complete(pick(ACCOUNTS), pick(List.of(Method.values())), amount());
            case 2, 3, 4, 5 -> instrument(anyOf(INSTRUMENTS));
            case 6 -> fill();
            case 7 -> opening();
            case 8 -> scenarios();
            case 9, 10 -> new Tick(anyOf(INSTRUMENTS), price(), timeNs());
            case 11 -> new CashMovement(source(), sequence(), pick(ACCOUNTS), amount(), currency());
            case 12, 13, 14 -> action();
            case 15, 16, 17 -> new Execution(executionId(), book(), anyOf(INSTRUMENTS), size(), price(), timeNs());
            case 18, 19, 20 -> textAmendment();
            case 21, 22 -> numberedAmendment();
            case 23 -> housekeeping();
            default -> records.isEmpty() ? fill() : pick(records);
        };
    }

    private Input action() {
        return switch (random.nextInt(12)) {
            case 0, 1, 2, 3 -> split();
            case 4 -> random.nextBoolean() ? split() : new Expiry(anyOf(INSTRUMENTS), price());
            case 5, 6, 7 -> new PriceOverride(anyOf(INSTRUMENTS), price(), "ann", "bad print", timeNs());
            default -> new PriceRelease(anyOf(INSTRUMENTS), "ann", "it was right");
        };
    }

    private Split split() {
        long oldShares = upTo(4, Split.MAX_SHARES);
        long newShares = upTo(7, Split.MAX_SHARES - 1);
        newShares = newShares == oldShares ? newShares % 7 + 1 : newShares;
        long effectiveNs = timeNs();
        long sentNs = random.nextBoolean() ? effectiveNs : nowNs();
        return new Split("actions", sequence(), anyOf(STOCKS), newShares, oldShares, effectiveNs, sentNs);
    }

    private Input textAmendment() {
        ExecutionId id = executionId();
        String ref = execId();
        ref = ref.equals(id.execId()) ? "none" : ref;
        return random.nextInt(3) == 0
                ? new ExecutionBust(id, ref)
                : new ExecutionCorrection(
                        id, ref, random.nextBoolean() ? "" : anyOf(INSTRUMENTS), size(), price(), timeNs());
    }

    /** The fill that it restates may be one that was sent, one that is still to come, or one at another time. */
    private Input numberedAmendment() {
        Fill fill = fills.isEmpty() || random.nextInt(4) == 0 ? fill() : pick(fills);
        if (random.nextInt(5) == 0) {
            fill = new Fill(
                    fill.source(),
                    fill.sequence(),
                    fill.account(),
                    fill.book(),
                    fill.instrument(),
                    fill.exactQuantity(),
                    fill.price(),
                    timeNs());
        }
        return random.nextBoolean()
                ? new FillBust("fixes", sequence(), fill)
                : new FillCorrection("fixes", sequence(), fill, quantity(), price());
    }

    private Input housekeeping() {
        String token = pick(List.of("desk", "feed"));
        long first = sequence();
        return switch (random.nextInt(10)) {
            case 0 -> new CloseSource(pick(List.of("old", "old", "old", "fixes", "drop")));
            case 1, 2, 3 -> new SettledRange(source(), first, first + random.nextInt(20));
            case 4, 5, 6 -> new RevokeToken(token);
            default -> new IssueToken(token, IssueToken.hashOf("" + first % 3), Set.of(pick(List.of(Role.values()))));
        };
    }

    private Instrument instrument(String name) {
        boolean odd = changesKinds && random.nextInt(5) == 0;
        Kind kind = odd ? pick(List.of(Kind.values())) : usualKind(name);
        return new Instrument(
                name,
                kind,
                kind == Kind.FUTURE ? price() : Math.abs(price()),
                multiplier(kind, odd || kind.expires() ? upTo(100, Limits.MAX_MULTIPLIER) : 1),
                kind.isOption() ? anyOf(odd ? INSTRUMENTS : STOCKS) : null,
                kind.isOption() ? Math.max(1, Math.abs(price())) : 0,
                null,
                kind == Kind.FUTURE ? Math.abs(price()) : 0,
                new Rates(rate(), rate(), rate(), Math.min(ONE, rate()), rate(), rate()),
                random.nextBoolean() ? Instrument.ALWAYS_LIQUID : upTo(40, Limits.MAX_QUANTITY),
                odd ? currency() : name.equals("SAP") ? "EUR" : "USD",
                pick(FEEDS),
                null);
    }

    private Multiplier multiplier(Kind kind, long whole) {
        long less = kind == Kind.BOND ? ONE - ONE / 100 : whole % 3 == 2 ? ONE / 2 : 0;
        return new Multiplier(whole * ONE - (hasFractions ? less : 0));
    }

    private static Kind usualKind(String name) {
        return switch (name.replaceFirst("-.*", "")) {
            case "CALL" -> Kind.CALL;
            case "PUT" -> Kind.PUT;
            case "OIL" -> Kind.FUTURE;
            case "BOND" -> Kind.BOND;
            case "EUR" -> Kind.FX;
            default -> Kind.STOCK;
        };
    }

    private Scenarios scenarios() {
        String option = anyOf(changesKinds ? INSTRUMENTS : List.of("CALL", "PUT"));
        List<Long> gains =
                Stream.generate(() -> signed(price())).limit(Scenarios.POINTS).toList();
        return new Scenarios(option, gains, marksSoFar.underlyingOf(option, bodies));
    }

    private Fill fill() {
        if (!fills.isEmpty() && random.nextInt(4) == 0) {
            return pick(fills);
        }
        fills.add(new Fill(
                source(), sequence(), pick(ACCOUNTS), book(), anyOf(INSTRUMENTS), quantity(), price(), timeNs()));
        return fills.getLast();
    }

    private OpeningPosition opening() {
        return new OpeningPosition(
                pick(ACCOUNTS), book(), anyOf(INSTRUMENTS), quantity(), random.nextInt(4) == 0 ? null : Decimals.ONE);
    }

    private Epoch epoch() {
        Marks.Builder marks = new Marks.Builder(8);
        for (int id = 0; id <= INSTRUMENTS.size() * breadth; id++) {
            if (random.nextBoolean()) {
                marks.add(id, price(), Math.min(nowNs(), timeNs()));
            }
        }
        return Epoch.of(nowNs(), marks.build());
    }

    private ExecutionId executionId() {
        LocalDate date = Executions.DAY.plusDays(random.nextInt(8) == 0 ? random.nextInt(12) : 5);
        return new ExecutionId("drop", date, execId(), pick(ACCOUNTS.subList(0, 2)), pick(List.of(Side.values())));
    }

    private String execId() {
        return "e" + random.nextInt(2 + bodies.size() / 20);
    }

    private String source() {
        return pick(List.of("venue", "venue", "desk", "old"));
    }

    private long sequence() {
        return random.nextInt(10 * bodies.size() + 20);
    }

    private String book() {
        return pick(List.of("", "hedge"));
    }

    private String currency() {
        return pick(changesKinds ? List.of("USD", "EUR", "BOND") : List.of("USD", "EUR"));
    }

    private BigDecimal amount() {
        return isAtLimit() ? Limits.MAX_AMOUNT : BigDecimal.valueOf(random.nextInt(-500_000, 900_000), 2);
    }

    private Quantity size() {
        long whole = upTo(40, Limits.MAX_QUANTITY);
        long less = hasFractions && whole % 3 == 1 ? whole % Quantity.ONE * 437_501 % Quantity.ONE : 0;
        return new Quantity(whole * Quantity.ONE - less);
    }

    private Quantity quantity() {
        return new Quantity(signed(size().millionths()));
    }

    private long price() {
        long price = random.nextInt(30) == 0 ? 0 : upTo(60 * ONE, Limits.MAX_PRICE);
        return random.nextInt(20) == 0 ? -price : price;
    }

    private long rate() {
        return upTo(ONE / 2, Limits.MAX_RATE);
    }

    private long upTo(long usual, long limit) {
        if (isAtLimit()) {
            return random.nextBoolean() ? limit : random.nextLong(1, limit);
        }
        return random.nextLong(1, usual + 1);
    }

    private boolean isAtLimit() {
        return reachesLimits && random.nextInt(8) == 0;
    }

    private long signed(long size) {
        return random.nextBoolean() ? size : -size;
    }

    private long nowNs() {
        return startNs + bodies.size() * stepNs;
    }

    private long timeNs() {
        return nowNs() + random.nextInt(-30, 15) * stepNs;
    }

    private <T> List<T> some(Supplier<T> maker) {
        return Stream.generate(maker).limit(random.nextInt(7 + breadth)).toList();
    }

    private String anyOf(List<String> names) {
        int variant = random.nextInt(breadth);
        return variant == 0 ? pick(names) : pick(names) + "-" + variant;
    }

    private <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
