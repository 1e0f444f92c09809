package org.shortfall.ledger;

import static org.shortfall.ledger.RandomJournal.INSTRUMENTS;
import static org.shortfall.model.Outcome.CONFLICT;
import static org.shortfall.model.Outcome.DUPLICATE;
import static org.shortfall.model.Outcome.REFUSED;
import static org.shortfall.model.Outcome.SAVED;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.shortfall.ledger.backoffice.bookings.Repeats;
import org.shortfall.ledger.backoffice.bookings.Suspended;
import org.shortfall.ledger.doubts.StoredReason;
import org.shortfall.ledger.doubts.Wording;
import org.shortfall.margin.rules.Anchor;
import org.shortfall.margin.rules.Holdings;
import org.shortfall.margin.rules.MarkedTerms;
import org.shortfall.margin.rules.Market;
import org.shortfall.margin.rules.Reference;
import org.shortfall.margin.rules.RiskVector;
import org.shortfall.margin.rules.Terms;
import org.shortfall.model.Account;
import org.shortfall.model.CashMovement;
import org.shortfall.model.CloseSource;
import org.shortfall.model.Decimals;
import org.shortfall.model.Fill;
import org.shortfall.model.Input;
import org.shortfall.model.Instrument;
import org.shortfall.model.Kind;
import org.shortfall.model.Margin;
import org.shortfall.model.Method;
import org.shortfall.model.NumberedId;
import org.shortfall.model.OpeningPosition;
import org.shortfall.model.Outcome;
import org.shortfall.model.Quantity;
import org.shortfall.model.Reason;
import org.shortfall.model.Scenarios;
import org.shortfall.model.SettledRange;
import org.shortfall.model.Tick;
import org.shortfall.model.Times;
import org.shortfall.model.Trade;
import org.shortfall.protocol.Epoch;
import org.shortfall.protocol.Records;

/** What a {@link RandomJournal} should come to, worked out with plain maps and none of the ledger's code. */
public final class PlainShard {
    /** The known accounts' margins at each position, from 0. */
    public final List<Map<String, Margin>> marginsAt = new ArrayList<>(List.of(Map.of()));
    /** The position of each epoch, from epoch 0. */
    public final List<Integer> epochPositions = new ArrayList<>(List.of(0));
    /** The outcome of each position's input. Whether a definition changed anything is not modelled. */
    final Map<Integer, Outcome> outcomes = new HashMap<>();

    private final Map<String, Holdings> accounts = new HashMap<>();
    private final Map<String, Instrument> instruments = new HashMap<>();
    private final Map<String, Tick> ticks = new HashMap<>();
    private final Map<List<Object>, Object> contents = new HashMap<>();
    private final Set<Object> seen = new HashSet<>();
    private final Set<Object> refused = new HashSet<>();
    private final Map<String, Set<Reason>> conflicts = new HashMap<>();
    private final PlainSuspicions suspicions = new PlainSuspicions();
    private final Map<List<String>, Quantity> openings = new HashMap<>();
    private final Set<List<String>> traded = new HashSet<>();
    /** The accounts whose opening has not been ended, and whether each has any opening cash or position yet. */
    private final Map<String, Boolean> unended = new HashMap<>();

    private final Map<String, Set<Object>> unbookedRows = new HashMap<>();
    private final Map<String, BigDecimal> openingCash = new HashMap<>();
    private final Map<String, String> latestUnbooked = new HashMap<>();
    private final Map<String, String> latestInConflict = new HashMap<>();
    private final List<Input> waiting = new ArrayList<>();

    private final PlainVectors vectors = new PlainVectors();
    private final Map<String, Long> openedNs = new HashMap<>();
    private long nowNs;

    private final Market market = new Market() {
        @Override
        public MarkedTerms listing(int id) {
            return PlainShard.this.listing(id);
        }

        @Override
        public RiskVector vector(int id) {
            return vectors.of(this, id);
        }

        @Override
        public List<Reason> doubts(int id) {
            Long tooHigh = vectors.aboveCeiling.get(id);
            String why = tooHigh == null ? vectors.quotes.jumpOf(id) : PlainSuspicions.aboveCeiling(tooHigh);
            List<Reason> suspect = why == null
                    ? suspicions.ofInstrument(INSTRUMENTS.get(id))
                    : List.of(new Reason(Reason.Cause.SUSPECT_MARK, INSTRUMENTS.get(id), "", "", why));
            return Stream.concat(suspect.stream(), vectors.unquoted.reasons(id, INSTRUMENTS.get(id)))
                    .toList();
        }
    };

    public PlainShard(List<RandomJournal.Item> journal) {
        for (RandomJournal.Item item : journal) {
            if (item.body() instanceof Epoch epoch) {
                apply(epoch);
            }
            boolean repeat = item.body() instanceof Records records && !seen.add(records.requestId());
            int row = 0;
            for (Input input : item.inputs()) {
                Object copy =
                        item.body() instanceof Records records ? List.of(records.requestId(), row++) : new Object();
                Outcome outcome = refused.contains(copy) ? Outcome.REFUSED : apply(input, repeat);
                if (outcome == Outcome.REFUSED && !(input instanceof Trade)) {
                    refused.add(copy);
                }
                outcomes.put(marginsAt.size(), outcome);
                while (waiting.removeIf(this::place)) {}
                if (input instanceof Tick tick && outcomes.get(marginsAt.size()) == SAVED) {
                    vectors.lookAgain(INSTRUMENTS.indexOf(tick.instrument()));
                }
                vectors.endInput(market, this::pricedNs);
                marginsAt.add(margins());
            }
        }
    }

    private void apply(Epoch epoch) {
        for (int row = 0; row < epoch.marks().size(); row++) {
            int id = epoch.marks().instrument(row);
            if (id < INSTRUMENTS.size()) {
                tick(new Tick(
                        INSTRUMENTS.get(id),
                        epoch.marks().price(row),
                        epoch.marks().timeNs(row)));
            }
        }
        nowNs = epoch.timeNs();
        suspicions.judgeEarlyFillsAgain(_ -> true, this::markOf);
        openedNs.replaceAll((_, timeNs) -> timeNs == 0 ? nowNs : timeNs);
        vectors.unquoted.quotedAgain(this::pricedNs).forEach(vectors::lookAgain);
        vectors.endInput(market, this::pricedNs);
        epochPositions.add(marginsAt.size());
        marginsAt.add(margins());
    }

    private void moved(Instrument terms, long before, long mark, long timeNs) {
        if (!terms.kind().isOption() && mark != before) {
            vectors.unquoted.history.moved(INSTRUMENTS.indexOf(terms.instrument()), before, mark, timeNs);
        }
    }

    private long pricedNs(int id) {
        Tick tick = ticks.get(INSTRUMENTS.get(id));
        return tick == null ? openedNs.get(INSTRUMENTS.get(id)) : tick.timeNs();
    }

    private Outcome apply(Input input, boolean repeatedRequest) {
        return switch (input) {
            case Fill f ->
                identified(
                        f,
                        f.source(),
                        f.sequence(),
                        List.of(f.account(), f.book(), f.instrument(), f.exactQuantity(), f.price()));
            case CashMovement cash -> identified(cash, cash.source(), cash.sequence(), cash);
            case OpeningPosition o -> noteIfUnbooked(o, opening(o));
            case Tick tick -> {
                Tick old = ticks.get(tick.instrument());
                yield old != null && old.timeNs() == tick.timeNs() && old.price() != tick.price()
                        ? REFUSED
                        : tickByHand(tick);
            }
            case CloseSource close -> seen.add(close) ? SAVED : DUPLICATE;
            case SettledRange range -> {
                LongStream.rangeClosed(range.first(), range.last()).forEach(n -> seen.add(List.of(range.source(), n)));
                yield null;
            }
            default -> {
                if (!repeatedRequest) {
                    save(input);
                }
                yield null;
            }
        };
    }

    private Outcome identified(Input input, String source, long sequence, Object content) {
        List<Object> identity = List.of(source, sequence);
        if (seen.contains(new CloseSource(source))) {
            if (content.equals(contents.get(identity))) {
                return REFUSED;
            }
            StoredReason lacked = reason(Reason.Cause.REJECTED_REPORT, new NumberedId(source, sequence), input);
            conflicts
                    .computeIfAbsent(((Input.ForAccount) input).account(), _ -> new TreeSet<>())
                    .add(lacked.withDetail(Wording.OF_CLOSED_SOURCE, lacked.detail())
                            .worded());
            return REFUSED;
        }
        if (seen.contains(identity)) {
            if (content.equals(contents.get(identity))) {
                return DUPLICATE;
            }
            conflicts
                    .computeIfAbsent(((Input.ForAccount) input).account(), _ -> new TreeSet<>())
                    .add(reason(Reason.Cause.CONFLICT, new NumberedId(source, sequence), input)
                            .worded());
            return CONFLICT;
        }
        if (input instanceof Fill f && instruments.containsKey(f.instrument()) && !admits(f.instrument(), f.price())) {
            return REFUSED;
        }
        seen.add(identity);
        contents.put(identity, content);
        return save(input);
    }

    private static StoredReason reason(Reason.Cause cause, NumberedId id, Input input) {
        StoredReason reason = Repeats.reason(cause, id, input);
        long timeNs = input instanceof Fill fill ? fill.timeNs() : ((CashMovement) input).timeNs();
        return timeNs == 0 ? reason : reason.withDetail(Wording.DATED, reason.detail(), Times.toInstant(timeNs));
    }

    private Outcome noteIfUnbooked(OpeningPosition o, Outcome outcome) {
        Set<Object> lacked = unbookedRows.computeIfAbsent(o.account(), _ -> new HashSet<>());
        boolean isDefined = accounts.containsKey(o.account());
        if (outcome == SAVED || outcome == DUPLICATE) {
            lacked.remove(holdingOf(o));
        } else if (isDefined && !isOpening(o.account())) {
            return outcome;
        } else if (outcome == CONFLICT && isDefined && instruments.containsKey(o.instrument())) {
            lacked.remove(holdingOf(o));
            latestInConflict.put(o.account(), o.instrument());
        } else {
            lacked.add(outcome == CONFLICT ? CONFLICT : holdingOf(o));
            latestUnbooked.put(o.account(), o.instrument());
        }
        return outcome;
    }

    private boolean isOpening(String account) {
        return unended.containsKey(account)
                || !unbookedRows.getOrDefault(account, Set.of()).isEmpty();
    }

    private Stream<Reason> lackingRow(String account) {
        return Stream.ofNullable(latestUnbooked.get(account))
                .filter(_ -> !unbookedRows.get(account).isEmpty())
                .map(name -> Reason.of(Reason.Cause.HALF_LOADED)
                        .withInput("a row of its opening")
                        .withDetail("it was not booked, most lately for " + name
                                + ": load a refused row again, or reconcile the account with its cash"));
    }

    private Outcome opening(OpeningPosition o) {
        if (pricesAnOption(o)) {
            return REFUSED;
        }
        List<String> holding = holdingOf(o);
        boolean followsWaitingFill = waiting.stream()
                .anyMatch(input -> input instanceof Fill f && holdingOf(f).equals(holding));
        if (accounts.containsKey(o.account()) && admits(o.instrument(), 0) && !followsWaitingFill) {
            judgePrice(o);
            unended.replace(o.account(), true);
            // Only a row that gave an option a price can still be waiting, and this one corrects it.
            if (waiting.removeIf(input ->
                    input instanceof OpeningPosition old && holdingOf(old).equals(holding))) {
                openings.remove(holding);
            }
        }
        // A waiting row with no price gives way to the same row with one, as its instrument may be a future.
        OpeningPosition unpriced = new OpeningPosition(o.account(), o.book(), o.instrument(), o.exactQuantity(), null);
        if (o.price() != null && waiting.remove(unpriced)) {
            return save(o);
        }
        if (openings.containsKey(holding)) {
            return openings.get(holding).equals(o.exactQuantity()) ? DUPLICATE : CONFLICT;
        } else if (traded.contains(holding) || followsWaitingFill) {
            return CONFLICT;
        }
        openings.put(holding, o.exactQuantity());
        return save(o);
    }

    private BigDecimal lossAgainstMark(Fill f, int id) {
        Terms terms = listing(id).terms();
        long rate = terms.currency() == Terms.USD
                ? Decimals.ONE
                : listing(terms.currency()).mark();
        BigDecimal units = Quantity.toBigDecimal(f.exactQuantity().millionths())
                .multiply(terms.multiplier().toBigDecimal());
        return units.multiply(Decimals.toBigDecimal(f.price() - listing(id).mark()))
                .multiply(Decimals.toBigDecimal(rate));
    }

    private boolean pricesAnOption(OpeningPosition o) {
        Instrument terms = instruments.get(o.instrument());
        return o.price() != null && terms != null && terms.kind().isOption();
    }

    /** A price is judged also if its row turns out to be a repeat or a conflict. */
    private void judgePrice(OpeningPosition o) {
        if (o.price() != null && o.exactQuantity().signum() != 0) {
            String row = "the position in " + o.instrument() + " that is stated at " + Decimals.format(o.price());
            long mark = listing(INSTRUMENTS.indexOf(o.instrument())).mark();
            if (suspicions
                    .ofAccount(o.account())
                    .noneMatch(reason -> reason.input().equals(row))) {
                suspicions.booked(
                        o.account(), row, instruments.get(o.instrument()), o.price(), mark, null, null, false);
            }
        }
    }

    private static List<String> holdingOf(OpeningPosition o) {
        return List.of(o.account(), o.book(), o.instrument());
    }

    private static List<String> holdingOf(Fill f) {
        return List.of(f.account(), f.book(), f.instrument());
    }

    private Outcome save(Input input) {
        waiting.removeIf(old -> old instanceof Instrument was
                && input instanceof Instrument now
                && was.instrument().equals(now.instrument()));
        waiting.removeIf(old -> old instanceof Scenarios was
                && input instanceof Scenarios now
                && was.instrument().equals(now.instrument()));
        waiting.add(input);
        return SAVED;
    }

    private long markOf(String instrument) {
        return listing(INSTRUMENTS.indexOf(instrument)).mark();
    }

    private Outcome tickByHand(Tick tick) {
        int id = INSTRUMENTS.indexOf(tick.instrument());
        long beforeNs = instruments.containsKey(tick.instrument()) ? pricedNs(id) : 0;
        Tick old = ticks.get(tick.instrument());
        Outcome outcome = tick(tick);
        if (outcome == SAVED && (old == null || old.timeNs() != tick.timeNs())) {
            suspicions.judgeEarlyFillsAgain(tick.instrument()::equals, this::markOf);
        }
        if (outcome == SAVED) {
            vectors.unquoted.history.pricedByHand(id, tick.timeNs(), beforeNs);
        }
        return outcome;
    }

    private Outcome tick(Tick tick) {
        Tick old = ticks.get(tick.instrument());
        if (!admits(tick.instrument(), tick.price())
                || (tick.price() == 0 && tick.instrument().equals("EUR"))) {
            return REFUSED;
        }
        if (old != null && !Tick.supersedes(tick.timeNs(), tick.price(), old.timeNs(), old.price())) {
            return DUPLICATE;
        }
        Instrument terms = instruments.get(tick.instrument());
        moved(terms, old == null ? terms.price() : old.price(), tick.price(), tick.timeNs());
        List<Reason> doubts = suspicions.ofInstrument(tick.instrument());
        suspicions.moved(terms, old == null ? terms.price() : old.price(), tick.price());
        if (!doubts.equals(suspicions.ofInstrument(tick.instrument()))) {
            vectors.lookAgain(INSTRUMENTS.indexOf(tick.instrument()));
        }
        ticks.put(tick.instrument(), tick);
        vectors.ticked.add(INSTRUMENTS.indexOf(tick.instrument()));
        return SAVED;
    }

    /** Waiting inputs are tried oldest first, so the latest terms are applied last. */
    private boolean place(Input input) {
        switch (input) {
            case Account a -> {
                if (!accounts.containsKey(a.account())) {
                    unended.put(a.account(), a.cash().signum() != 0);
                    openingCash.put(a.account(), a.cash());
                } else if (isOpening(a.account())
                        && a.cash().signum() != 0
                        && a.method() == accounts.get(a.account()).method()
                        && a.cash().compareTo(openingCash.get(a.account())) != 0) {
                    unbookedRows
                            .computeIfAbsent(a.account(), _ -> new HashSet<>())
                            .add(CONFLICT);
                    latestUnbooked.put(a.account(), "cash");
                    return true;
                }
                if (a.complete()) {
                    unended.remove(a.account());
                }
                Holdings old = accounts.getOrDefault(
                        a.account(), new Holdings(a.method(), false, Map.of(Terms.USD, a.cash()), List.of()));
                accounts.put(a.account(), new Holdings(a.method(), false, old.cash(), old.lots()));
            }
            case Instrument i
            when isCurrency(i.currency()) && (i.underlying() == null || admits(i.underlying(), 0)) -> {
                Instrument old = instruments.put(i.instrument(), i);
                if (old == null || old.price() != i.price()) {
                    openedNs.put(i.instrument(), nowNs);
                }
                if (!i.equals(old)) {
                    if (old != null && !ticks.containsKey(i.instrument())) {
                        suspicions.opened(i, old.price());
                        moved(i, old.price(), i.price(), nowNs);
                    }
                    vectors.defined(INSTRUMENTS.indexOf(i.instrument()));
                }
            }
            case Scenarios s
            when instruments.containsKey(s.instrument()) -> vectors.supply(INSTRUMENTS.indexOf(s.instrument()), s);
            case Fill f
            when accounts.containsKey(f.account()) && admits(f.instrument(), f.price()) -> {
                int id = INSTRUMENTS.indexOf(f.instrument());
                if (f.exactQuantity().signum() != 0) {
                    traded.add(holdingOf(f));
                }
                Instrument terms = instruments.get(f.instrument());
                int judgedBy = terms.kind().isOption() ? listing(id).terms().underlying() : id;
                suspicions.booked(
                        f.account(),
                        f.id().toString(),
                        terms,
                        f.price(),
                        listing(judgedBy).mark(),
                        lossAgainstMark(f, id).abs().setScale(2, RoundingMode.UP),
                        terms.kind().isOption() && !vectors.quotes.admitsFill(id, Anchor.of(market, id), f.price())
                                ? listing(id).mark()
                                : null,
                        !ticks.containsKey(f.instrument())
                                || f.timeNs() > ticks.get(f.instrument()).timeNs());
                accounts.compute(f.account(), (_, held) -> traded(held, id, f.exactQuantity(), f.price()));
            }
            case OpeningPosition o
            when accounts.containsKey(o.account()) && admits(o.instrument(), 0) && !pricesAnOption(o) -> {
                int id = INSTRUMENTS.indexOf(o.instrument());
                unended.replace(o.account(), true);
                long cost = o.instrument().equals("OIL") ? o.price() : 0;
                judgePrice(o);
                accounts.compute(o.account(), (_, held) -> traded(held, id, o.exactQuantity(), cost));
            }
            case CashMovement c
            when accounts.containsKey(c.account()) && isCurrency(c.currency()) -> {
                int id = INSTRUMENTS.indexOf(c.currency());
                accounts.compute(c.account(), (_, held) -> held.withCash(id, c.amount()));
            }
            default -> {
                return false;
            }
        }
        return true;
    }

    private Stream<Reason> halfLoaded(String account) {
        return unended.getOrDefault(account, false)
                ? Stream.of(
                        Reason.of(Reason.Cause.HALF_LOADED)
                                .withInput("its opening")
                                .withDetail(
                                        "when all its cash and positions are in, end its opening with load --complete, with complete: true by HTTP, or with LoadNotice.endOfOpening in Java"))
                : Stream.empty();
    }

    private boolean admits(String instrument, long price) {
        return instruments.containsKey(instrument) && (price >= 0 || instrument.equals("OIL"));
    }

    private boolean isCurrency(String name) {
        return name.equals("USD") || instruments.containsKey(name);
    }

    private MarkedTerms listing(int id) {
        String name = INSTRUMENTS.get(id);
        Instrument given = instruments.get(name);
        int underlying = given.underlying() == null ? -1 : INSTRUMENTS.indexOf(given.underlying());
        return new MarkedTerms(
                Terms.of(given, underlying, INSTRUMENTS.indexOf(given.currency()), 0),
                ticks.containsKey(name) ? ticks.get(name).price() : given.price(),
                List.of(),
                false);
    }

    private Map<String, Margin> margins() {
        Map<String, Margin> margins = new TreeMap<>();
        for (String name : RandomJournal.ACCOUNTS) {
            Stream<Reason> suspended = waiting.stream()
                    .filter(input -> input instanceof Input.ForAccount named
                            && named.account().equals(name))
                    .map(input -> new Suspended(0, input, waitsFor((Input.ForAccount) input)).reason());
            List<Reason> reasons = Stream.of(
                            suspended,
                            conflicts.getOrDefault(name, Set.of()).stream(),
                            suspicions.ofAccount(name),
                            halfLoaded(name),
                            lackingRow(name))
                    .flatMap(each -> each)
                    .limit(Reason.MOST_PER_FLAG)
                    .distinct()
                    .toList();
            reasons = Reason.join(
                    reasons,
                    Stream.ofNullable(latestInConflict.get(name))
                            .map(Reason.of(Reason.Cause.UNBOOKED_OPENING)::withInstrument)
                            .toList());
            boolean incomplete = !reasons.isEmpty();
            if (incomplete || accounts.containsKey(name)) {
                Holdings held = accounts.getOrDefault(name, new Holdings(Method.RULES, false, Map.of(), List.of()));
                Holdings flagged = new Holdings(held.method(), incomplete, held.cash(), held.lots(), reasons);
                margins.put(name, Reference.value(flagged, market).margin());
            }
        }
        return margins;
    }

    private String waitsFor(Input.ForAccount input) {
        if (!accounts.containsKey(input.account())) {
            return "account " + input.account();
        }
        if (input instanceof OpeningPosition o && pricesAnOption(o)) {
            return "the same row, with a price only if instrument " + o.instrument() + " is a future";
        }
        String instrument = switch (input) {
            case Fill fill -> fill.instrument();
            case OpeningPosition opening -> opening.instrument();
            default -> ((CashMovement) input).currency();
        };
        return (instruments.containsKey(instrument) ? "other terms for instrument " : "instrument ") + instrument;
    }

    private Holdings traded(Holdings held, int id, Quantity quantity, long price) {
        if (listing(id).terms().kind() != Kind.FX) {
            return held.withFill(0, id, listing(id).terms(), quantity, price);
        }
        BigDecimal units = quantity.toBigDecimal()
                .multiply(listing(id).terms().multiplier().toBigDecimal());
        return held.withCash(id, units).withCash(Terms.USD, units.multiply(Decimals.toBigDecimal(-price)));
    }
}
