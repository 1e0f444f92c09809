package org.shortfall.ledger;

import static org.shortfall.model.Decimals.ONE;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.shortfall.model.Account;
import org.shortfall.model.CashMovement;
import org.shortfall.model.CloseSource;
import org.shortfall.model.Fill;
import org.shortfall.model.Input;
import org.shortfall.model.Instrument;
import org.shortfall.model.Kind;
import org.shortfall.model.Method;
import org.shortfall.model.Multiplier;
import org.shortfall.model.OpeningPosition;
import org.shortfall.model.Quantity;
import org.shortfall.model.Scenarios;
import org.shortfall.model.SettledRange;
import org.shortfall.model.Stated;
import org.shortfall.model.Tick;
import org.shortfall.protocol.Body;
import org.shortfall.protocol.Epoch;
import org.shortfall.protocol.Marks;
import org.shortfall.protocol.Records;

/** A disorderly day on a small book: late definitions, repeats, conflicts, late ticks and bodies journaled twice. */
public final class RandomJournal {
    public static final List<String> ACCOUNTS = List.of("A", "B", "C", "D", "E", "F", "G", "H", "I");
    /** The first body names these in this order, so each one's id is its index. */
    static final List<String> INSTRUMENTS = List.of("CALL", "PUT", "ACME", "BETA", "OIL", "SAP", "EUR");

    /** A body, and the inputs in it. An epoch has none. */
    public record Item(Body body, List<? extends Input> inputs) {}

    private final Random random;
    private final List<Item> items = new ArrayList<>();
    private final MarksSoFar marksSoFar = new MarksSoFar();

    private RandomJournal(long seed) {
        random = new Random(seed);
    }

    public static List<Item> of(long seed, int bodies) {
        RandomJournal journal = new RandomJournal(seed);
        List<Fill> naming = new ArrayList<>();
        INSTRUMENTS.forEach(name -> naming.add(Inputs.fill(naming.size(), "A", name, 1, 1)));
        journal.items.add(new Item(Inputs.fills(naming), naming));
        while (journal.items.size() < bodies) {
            journal.items.add(journal.item());
        }
        return journal.items;
    }

    private Item item() {
        int draw = random.nextInt(20);
        if (draw < 6) {
            List<Fill> fills = some(this::fill);
            return new Item(Inputs.fills(fills), fills);
        } else if (draw < 7) {
            List<OpeningPosition> openings = some(this::opening);
            return new Item(Inputs.openings(openings), openings);
        } else if (draw < 12) {
            List<Input> inputs = some(this::record);
            return new Item(
                    new Records(
                            random.nextLong(),
                            inputs.stream().map(Stated::asEdit).toList()),
                    inputs);
        } else if (draw < 18) {
            return new Item(epoch(), List.of());
        }
        return pick(items);
    }

    private Input record() {
        int draw = random.nextInt(100);
        if (draw < 20) {
            BigDecimal cash = BigDecimal.valueOf(random.nextInt(-2000, 9000));
            return new Account(
                    pick(ACCOUNTS),
                    pick(List.of(Method.values())),
                    draw < 5 ? BigDecimal.ZERO : cash,
                    null,
                    0,
                    draw < 3);
        } else if (draw < 45) {
            return instrument();
        } else if (draw < 55) {
            List<Long> gains = Stream.generate(() -> random.nextLong(-5 * ONE, 5 * ONE))
                    .limit(Scenarios.POINTS)
                    .toList();
            String option = pick(List.of("CALL", "PUT"));
            return new Scenarios(
                    option,
                    gains,
                    marksSoFar.underlyingOf(
                            option, items.stream().map(Item::body).toList()));
        } else if (draw < 70) {
            return new Tick(pick(INSTRUMENTS), price(), timeNs());
        } else if (draw < 85) {
            BigDecimal amount = BigDecimal.valueOf(random.nextInt(-500_000, 500_000), 2);
            return new CashMovement(source(), sequence(), pick(ACCOUNTS), amount, pick(List.of("USD", "EUR")), 1);
        } else if (draw < 95) {
            return draw < 90 ? fill() : opening();
        }
        long first = sequence();
        return draw < 99 ? new SettledRange(source(), first, first + random.nextInt(20)) : new CloseSource("old");
    }

    private Instrument instrument() {
        String name = pick(INSTRUMENTS);
        long price = random.nextInt(1, 60);
        return switch (name) {
            case "CALL" -> Instrument.option(name, Kind.CALL, price * ONE / 10, "ACME", 30 * ONE);
            case "PUT" -> Instrument.option(name, Kind.PUT, price * ONE / 10, "BETA", 30 * ONE);
            case "OIL" -> Instrument.future(name, price * ONE, 1, 75 * ONE).withMultiplier(Multiplier.parse("27.5"));
            case "EUR" -> Inputs.currency(name, 1 + price % 2);
            default ->
                Inputs.instrument(
                        name,
                        Kind.STOCK,
                        price,
                        Inputs.longRate(random.nextInt(10, 60)),
                        name.equals("SAP") ? "EUR" : "USD",
                        "main");
        };
    }

    private Fill fill() {
        return new Fill(source(), sequence(), pick(ACCOUNTS), book(), tradable(), quantity(), price(), timeNs());
    }

    private OpeningPosition opening() {
        String account = pick(ACCOUNTS);
        String book = book();
        String instrument = tradable();
        Quantity quantity = random.nextBoolean() ? Quantity.of(10) : quantity();
        Long price = price();
        boolean isOption = instrument.equals("CALL") || instrument.equals("PUT");
        return new OpeningPosition(
                account, book, instrument, quantity, isOption && random.nextInt(3) > 0 ? null : price);
    }

    private Epoch epoch() {
        Marks.Builder marks = new Marks.Builder(8);
        for (int id = 0; id <= INSTRUMENTS.size(); id++) {
            if (random.nextBoolean()) {
                marks.add(id, price(), timeNs());
            }
        }
        return Epoch.of(timeNs(), marks.build());
    }

    private String source() {
        return pick(List.of("venue", "venue", "desk", "old"));
    }

    private long sequence() {
        return random.nextInt(5 * items.size() + 20);
    }

    private String book() {
        return pick(List.of("", "hedge"));
    }

    private String tradable() {
        return INSTRUMENTS.get(random.nextInt(INSTRUMENTS.size() - 1));
    }

    private Quantity quantity() {
        long whole = random.nextInt(-30, 31);
        return new Quantity(whole * Quantity.ONE + (whole % 7 == 1 ? whole * 33_333 : 0));
    }

    private long price() {
        return random.nextInt(-100, 6000) * ONE / 100;
    }

    private long timeNs() {
        return items.size() + random.nextLong(10);
    }

    private <T> List<T> some(Supplier<T> maker) {
        return Stream.generate(maker).limit(random.nextInt(7)).toList();
    }

    private <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
