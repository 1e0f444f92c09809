package org.shortfall.margin.engine;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.shortfall.margin.rules.ClassGroups;
import org.shortfall.margin.rules.Holdings;
import org.shortfall.margin.rules.HouseSchedule;
import org.shortfall.margin.rules.InstrumentReason;
import org.shortfall.margin.rules.Lot;
import org.shortfall.margin.rules.MarkedTerms;
import org.shortfall.margin.rules.Market;
import org.shortfall.margin.rules.Membership;
import org.shortfall.margin.rules.Reference;
import org.shortfall.margin.rules.RiskVector;
import org.shortfall.margin.rules.Terms;
import org.shortfall.margin.rules.Tie;
import org.shortfall.margin.rules.Valuation;
import org.shortfall.model.Decimals;
import org.shortfall.model.Method;
import org.shortfall.model.Reason;
import org.shortfall.model.RuleChange;
import org.shortfall.model.Version;

/** The state that a {@link Book} should have, kept in ordinary collections. */
final class PlainBook implements Market {
    private final Map<Integer, MarkedTerms> listings = new HashMap<>();
    private final Map<Integer, PlainAccount> accounts = new TreeMap<>();

    private final ClassGroups groups = new ClassGroups();

    final Map<Integer, RiskVector> vectors = new HashMap<>();
    Version version = Version.V1;
    int today = NO_DATE;
    Map<String, HouseSchedule> schedules = Map.of();

    final List<InstrumentReason> doubts = new ArrayList<>();
    final Set<InstrumentReason> tiedDoubts = new HashSet<>();

    private record Key(int instrument, int book) {}

    static final class PlainAccount {
        Method method = Method.RULES;
        boolean incomplete;
        long houseMultiplier = Decimals.ONE;
        String schedule;
        List<Reason> doubts = List.of();
        final Set<Tie> ties = new TreeSet<>();

        private final Map<Integer, BigDecimal> cash = new TreeMap<>();
        private final Map<Key, BigDecimal> lots =
                new TreeMap<>(Comparator.comparingInt(Key::instrument).thenComparingInt(Key::book));
        private final Set<Key> opened = new HashSet<>();

        void addCash(int currency, BigDecimal amount) {
            BigDecimal sum =
                    cash.getOrDefault(currency, BigDecimal.ZERO).add(amount).stripTrailingZeros();
            cash.put(currency, sum.setScale(Math.max(Decimals.PLACES, sum.scale())));
            cash.values().removeIf(balance -> balance.signum() == 0);
        }

        boolean open(int book, int instrument, long quantity) {
            boolean isFirst = opened.add(new Key(instrument, book));
            if (isFirst) {
                add(book, instrument, quantity);
            }
            return isFirst;
        }

        void fill(int book, int instrument, Terms terms, long quantity, long price) {
            add(book, instrument, quantity);
            BigDecimal units = BigDecimal.valueOf(quantity, 6)
                    .multiply(BigDecimal.valueOf(terms.multiplier().hundredMillionths(), 8));
            addCash(terms.currency(), units.multiply(Decimals.toBigDecimal(-price)));
        }

        void setQuantity(int book, int instrument, BigDecimal quantity) {
            lots.put(new Key(instrument, book), quantity);
        }

        private void add(int book, int instrument, long quantity) {
            lots.merge(new Key(instrument, book), BigDecimal.valueOf(quantity, 6), BigDecimal::add);
        }

        Holdings holdings() {
            List<Lot> held = new ArrayList<>();
            lots.forEach((key, quantity) -> held.add(new Lot(key.instrument(), key.book(), quantity)));
            held.removeIf(lot -> lot.quantity().signum() == 0);
            return new Holdings(method, incomplete, cash, held)
                    .withHouseMultiplier(houseMultiplier)
                    .withSchedule(schedule)
                    .withTies(List.copyOf(ties));
        }
    }

    @Override
    public MarkedTerms listing(int instrument) {
        return listings.get(instrument);
    }

    @Override
    public Version version() {
        return version;
    }

    @Override
    public List<Reason> doubts(int instrument) {
        return Stream.concat(doubts.stream(), tiedDoubts.stream())
                .filter(doubt -> doubt.instrument() == instrument)
                .map(InstrumentReason::reason)
                .toList();
    }

    @Override
    public int today() {
        return today;
    }

    @Override
    public Membership groupOf(int riskClass) {
        return groups.of(riskClass);
    }

    @Override
    public RiskVector vector(int option) {
        RiskVector given = vectors.get(option);
        return given instanceof RiskVector.Supplied || !version.has(RuleChange.OPTIONS_PRICED_AT_THE_MARKS)
                ? given
                : Market.super.vector(option);
    }

    PlainAccount account(int account) {
        return accounts.computeIfAbsent(account, _ -> new PlainAccount());
    }

    Valuation value(int account) {
        return Reference.value(account(account).holdings().withDoubts(account(account).doubts), this);
    }

    List<Book.Holder> holders(int instrument) {
        return accounts.keySet().stream()
                .flatMap(account -> account(account).holdings().lots().stream()
                        .filter(lot -> lot.instrument() == instrument)
                        .map(lot -> new Book.Holder(account, lot)))
                .toList();
    }

    void defineInstrument(int instrument, Terms terms, long mark) {
        groups.define(
                instrument,
                listings.containsKey(instrument) ? listing(instrument).terms() : null,
                terms);
        MarkedTerms old = listings.getOrDefault(instrument, new MarkedTerms(terms, mark, List.of(), false));
        listings.put(instrument, new MarkedTerms(terms, old.mark(), old.scenarios(), old.overridden()));
    }

    void setScenarios(int instrument, List<Long> gains) {
        MarkedTerms old = listing(instrument);
        listings.put(instrument, new MarkedTerms(old.terms(), old.mark(), gains, old.overridden()));
    }

    void setOverridden(int instrument, boolean overridden) {
        MarkedTerms old = listing(instrument);
        listings.put(instrument, new MarkedTerms(old.terms(), old.mark(), old.scenarios(), overridden));
    }

    void setMark(int instrument, long mark) {
        listings.put(instrument, listing(instrument).withMark(mark));
    }

    @Override
    public Map<String, HouseSchedule> schedules() {
        return schedules;
    }
}
