package org.shortfall.cli.csv;

import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.Decimals;
import org.shortfall.model.Execution;
import org.shortfall.model.ExecutionId;
import org.shortfall.model.Fill;
import org.shortfall.model.Input;
import org.shortfall.model.Instrument;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.Kind;
import org.shortfall.model.Limits;
import org.shortfall.model.OpeningPosition;
import org.shortfall.model.Quantity;
import org.shortfall.model.Side;
import org.shortfall.model.Stated;
import org.shortfall.model.StatedTerms;
import org.shortfall.model.Times;
import org.shortfall.model.TradeDays;
import org.shortfall.model.UnknownTime;
import org.shortfall.model.naming.Claims;
import org.shortfall.model.naming.Denomination;
import org.shortfall.model.naming.Description;
import org.shortfall.model.naming.Directory;
import org.shortfall.model.naming.OsiNames;
import org.shortfall.model.naming.Symbols;
import org.shortfall.model.rows.Directions;
import org.shortfall.model.rows.Fields;
import org.shortfall.model.rows.RowKind;

/** A row as its writer meant it: each value is read with the columns and marks that qualify it. */
final class QualifiedRow implements Fields {
    private static final String DATED_NOW =
            "Rows with no time were dated now, so they count as after every cut-off and split.";
    private static final String INSTRUMENT = "instrument";
    private static final String CURRENCY = "currency";
    private static final String PLUS = Qualifier.PLUS.column();
    private static final String MINUS = Qualifier.MINUS.column();

    private final Row row;
    private final Directory directory;
    private final Spelling spelling;
    private final Consumer<String> notes;
    private @Nullable RowTime time;
    private @Nullable Denomination unchecked;

    /** @param notes hears of what was passed over */
    QualifiedRow(Row row, Directory directory, Spelling spelling, Consumer<String> notes) {
        this.row = row;
        this.directory = directory;
        this.spelling = spelling;
        this.notes = notes;
    }

    Row row() {
        return row;
    }

    Spelling spelling() {
        return spelling;
    }

    /** Refuses the row if its columns contradict each other. */
    void check() {
        if (row.header().hasSide() && isPositiveByDefault()) {
            throw new InvalidInputException("side is empty, and " + row.header().figure() + " has no minus");
        }
        requireOneSignBesideSide();
        String headed = row.header().fixed().get(HeadingUnits.CURRENCY);
        if (headed != null && !Denomination.of(headed).equals(Denomination.of(row.cell(CURRENCY)))) {
            throw new InvalidInputException(
                    "the row's currency is '%s', but a heading says %s".formatted(row.cell(CURRENCY), headed));
        }
        new StatedValue(this).check();
    }

    /** Some files give every sale or debit a minus beside its side, and others only one that is reversed. */
    private void requireOneSignBesideSide() {
        String figure = row.header().figure();
        if (!row.has(Directions.COLUMN)
                || !row.has(figure)
                || isPaired(figure)
                || signOf(row.cell(Directions.COLUMN)) >= 0) {
            return;
        }
        int written = (figure.equals("quantity") ? count(figure) : money(figure)).signum();
        if (written > 0 && Numbers.saysCreditOrDebit(row.cell(figure))) {
            throw new InvalidInputException("%s '%s' is a credit, but side is '%s'"
                    .formatted(figure, row.cell(figure), row.cell(Directions.COLUMN)));
        } else if (written != 0 && !row.numbers().isTheSignOfShorts(written)) {
            throw new InvalidInputException(
                    "%s '%s' has another sign than others beside side '%s', so one could be a reversal: give that the opposite side"
                            .formatted(figure, row.cell(figure), row.cell(Directions.COLUMN)));
        }
    }

    /** Whether the row adds to the account only because nothing says otherwise. */
    boolean isPositiveByDefault() {
        return !row.has(Directions.COLUMN) && row.has(row.header().figure()) && sign() > 0;
    }

    /** That of the row's quantity or amount, with its side. */
    int sign() {
        String figure = row.header().figure();
        return figure.equals("quantity")
                ? quantity(figure).signum()
                : amount(figure).signum();
    }

    /** That which the word would give as this row's side, or 0 if it is no such word. */
    int signOf(String word) {
        return (row.header().figure().equals("quantity") ? Directions.QUANTITY : Directions.CASH).signOf(word);
    }

    /** Null if the row names none that is defined. */
    @Nullable
    Instrument instrument() {
        return has(INSTRUMENT) ? directory.find(name(INSTRUMENT)) : null;
    }

    /** Null if it can't be told. */
    @Nullable
    Kind kind() {
        Instrument defined = instrument();
        return row.has("kind") ? row.choice("kind", Kind.values()) : defined == null ? null : defined.kind();
    }

    @Override
    public boolean has(String column) {
        if (column.equals("time")) {
            return time().hasTimeOfDay();
        }
        return (row.has(column) || isPaired(column)) && !(column.equals("price") && isValuedOption());
    }

    /** A position's value shows that its option is worth its whole premium. Its price is only for checking that. */
    private boolean isValuedOption() {
        boolean isValued = row.header().layout() == RowKind.POSITIONS && row.states(Qualifier.VALUE.column());
        Kind kind = isValued ? kind() : null;
        return kind != null && kind.isOption();
    }

    @Override
    public String name(String column) {
        if (!column.equals(INSTRUMENT)) {
            return row.name(column);
        }
        OsiNames.requireOneMeaning(row.header().layout(), this, directory, this::instrumentIn);
        boolean isPlain = !row.header().describesContracts() && !Symbols.isOsi(row.name(column));
        return isPlain ? row.name(column) : instrumentIn(directoryOfItsTime());
    }

    private String instrumentIn(Directory names) {
        if (row.header().describesContracts()) {
            return new ContractColumns(row, names).instrument(spelling.monthlyOptions());
        }
        String name = row.name(INSTRUMENT);
        return Symbols.isOsi(name) && OsiNames.areResolvedIn(row.header().layout())
                ? OsiNames.resolve(name, names)
                : name;
    }

    private Directory directoryOfItsTime() {
        String asOf = Qualifier.AS_OF.column();
        Directory dated = OsiNames.ofItsTime(row.header().layout(), this, directory);
        if (dated != null) {
            return dated;
        } else if (has("time") || row.has("time") || row.has(Qualifier.DATE.column())) {
            return directory.at(time().timeNs());
        }
        return row.has(asOf)
                ? directory.at(StatedCutOff.of(asOf, row.dates().read(asOf, row.cell(asOf)), row.dates(), false)
                        .timeNs())
                : directory;
    }

    @Override
    public long whole(String column) {
        return row.whole(column);
    }

    @Override
    public BigDecimal count(String column) {
        return isPaired(column) ? net(column, row::count) : row.count(column);
    }

    @Override
    public BigDecimal money(String column) {
        if (isPerShare(column)) {
            // A control total is of the figures as they are written.
            CurrencyMark mark = CurrencyMark.in(row.required(column));
            return row.numbers().decimal(column, mark == null ? row.required(column) : mark.number());
        }
        if (row.has(CURRENCY) && row.header().qualifies(CURRENCY)) {
            String expected = impliedCurrency();
            if (!Denomination.of(row.name(CURRENCY)).equals(Denomination.of(expected))) {
                throw new InvalidInputException("%s must be in %s, not %s%s"
                        .formatted(
                                column,
                                expected,
                                row.name(CURRENCY),
                                column.equals("cash") ? ": load that in a file of cash" : ""));
            }
        }
        return isPaired(column) ? net(column, this::inOwnCurrency) : inOwnCurrency(column);
    }

    @Override
    public long price(String column) {
        String text = row.required(column);
        boolean isQuote =
                column.equals("price") || column.equals("new_price") || column.equals(Qualifier.MARK.column());
        boolean converts = (isQuote || isPerShare(column))
                && row.has(CURRENCY)
                && !row.header().definesTerms();
        if (!converts && Numbers.isPlain(text)) {
            return row.price(column);
        }
        CurrencyMark mark = CurrencyMark.in(text);
        String number = mark == null ? text : mark.number();
        Instrument defined = instrument();
        BigDecimal ticks =
                isQuote ? FractionalPrices.read(column, number, kind(), defined, spelling.fractions()) : null;
        BigDecimal value = ticks != null ? ticks : row.numbers().decimal(column, number);
        Denomination units = mark != null && row.header().definesTerms() ? unitsOfStock(column, defined) : null;
        if (mark != null && units != null && units.inHundredths()) {
            Denomination written = Denomination.of(mark.codeNear(units.currency()));
            if (written.currency().equals(units.currency())) {
                return Decimals.of(column, written.in(units, value));
            }
        }
        if (row.header().definesTerms() || !has(INSTRUMENT)) {
            requireIn(ownCurrency(), column, mark);
            return Decimals.of(column, value);
        }
        String currency = converts ? row.name(CURRENCY) : null;
        if (mark != null) {
            currency = currencyOf(column, mark, currency, defined);
        }
        // Nearly every export states USD, and one new symbol must not hold it up: see statedTerms.
        if (defined == null
                && currency != null
                && !Denomination.of(currency).currency().equals(Instrument.BASE_CURRENCY)
                && !Denomination.of(currency).inHundredths()) {
            throw new InvalidInputException("%s '%s' is in %s, and %s is not defined"
                    .formatted(column, row.cell(column), currency, name(INSTRUMENT, "")));
        }
        if (defined == null && currency != null) {
            unchecked = Denomination.of(currency);
        }
        return Decimals.of(
                column,
                currency == null
                        ? value
                        : Denomination.of(currency).convert(value, name(INSTRUMENT, ""), defined, directory));
    }

    /** Whether a price or a strike has a currency's sign or code in its cell. */
    boolean marksACurrency() {
        return Stream.of("price", "strike").anyMatch(column -> CurrencyMark.in(row.cell(column)) != null);
    }

    /** What a row of terms marks its stock's price in. Null for any other figure. */
    private @Nullable Denomination unitsOfStock(String column, @Nullable Instrument defined) {
        if (!column.equals("price") || kind() != Kind.STOCK) {
            return null;
        }
        return Denomination.ofStock(
                ownCurrency(),
                row.has("multiplier")
                        ? row.count("multiplier")
                        : defined == null
                                ? BigDecimal.ONE
                                : defined.exactMultiplier().toBigDecimal());
    }

    /** What the shard must compare with the definition that this row's trade or position waits for, if anything. */
    List<StatedTerms> statedTerms(Input input) {
        if (!statesTermsOfUndefined()) {
            return List.of();
        }
        ExecutionId id = switch (input) {
            case Execution execution -> execution.id();
            case Fill fill ->
                idOf(
                        fill.source(),
                        fill.timeNs(),
                        Long.toString(fill.sequence()),
                        fill.account(),
                        fill.exactQuantity());
            case OpeningPosition held -> idOf("opening", nowNs(), nameOf(held), held.account(), held.exactQuantity());
            default -> null;
        };
        if (id == null) {
            return List.of();
        }
        StatedValue value = new StatedValue(this);
        BigDecimal multiplier = value.multiplier();
        Set<Kind> kinds =
                row.header().describesContracts() ? new ContractColumns(row, directory).kinds() : Description.ANY;
        Kind kind = kinds.size() == 1 ? kinds.iterator().next() : value.isOfShares() ? Kind.STOCK : null;
        String claims = ((kind == null ? "" : Claims.of(kind))
                        + (unchecked == null ? "" : " " + Claims.of(unchecked))
                        + (multiplier == null ? "" : " " + Claims.withMultiplier(multiplier)))
                .strip();
        List<StatedTerms> stated = new ArrayList<>();
        if (!claims.isEmpty()) {
            stated.add(new StatedTerms(id, name(INSTRUMENT), claims, true));
        }
        BigDecimal unit = value.ofOneWithNoPrice();
        if (unit != null) {
            // An account has one doubt for each identity.
            ExecutionId other = new ExecutionId("opening-value", id.tradeDate(), id.execId(), id.account(), id.side());
            stated.add(new StatedTerms(other, name(INSTRUMENT), Claims.worth(unit)));
        }
        return stated;
    }

    /** Claims of one name end together, so each book's has its own. */
    private static String nameOf(OpeningPosition held) {
        String name = held.book().isEmpty() ? held.instrument() : held.instrument() + " in " + held.book();
        return name.length() <= Limits.MAX_NAME_LENGTH
                ? name
                : UUID.nameUUIDFromBytes(name.getBytes(StandardCharsets.UTF_8)).toString();
    }

    private boolean statesTermsOfUndefined() {
        return (unchecked != null
                        || row.header().qualifies(Qualifier.VALUE.column())
                        || row.header().describesContracts())
                && instrument() == null;
    }

    private static ExecutionId idOf(String source, long timeNs, String number, String account, Quantity quantity) {
        return new ExecutionId(
                source,
                LocalDate.ofInstant(Times.toInstant(timeNs), ZoneOffset.UTC),
                number,
                account,
                quantity.signum() < 0 ? Side.SELL : Side.BUY);
    }

    private boolean isPerShare(String column) {
        return row.header().layout() == RowKind.DIVIDENDS && column.equals("amount");
    }

    @Override
    public long rate(String column, long otherwise) {
        return row.rate(column, otherwise);
    }

    @Override
    public @Nullable LocalDate dateOrNull(String column) {
        return row.dateOrNull(column);
    }

    @Override
    public long timeNsOrNow(String column) {
        if (column.equals("fill_time")) {
            return RowTime.in(row, column).timeNs();
        } else if (column.equals(GOOD_UNTIL)) {
            return StatedCutOff.of(column, row.dates().read(column, row.cell(column)), row.dates(), false)
                    .timeNs();
        } else if (column.equals(Stated.COLUMN)) {
            RowTime stated = RowTime.in(row, column);
            return stated.hasTimeOfDay() ? stated.timeNs() : stated.earliestNs();
        } else if (!column.equals("time")) {
            if (!row.has(column)) {
                notes.accept("Rows with no " + column + " time were dated now.");
            }
            return row.timeNsOrNow(column);
        } else if (!has(column) && !row.has(column) && !row.has(Qualifier.DATE.column())) {
            // A correction's trade date is that of its trade.
            notes.accept(DATED_NOW);
            return nowNs();
        }
        boolean isTrade = row.has("source") && row.has("price");
        return isTrade ? time().tradeTimeNs(this::kindTraded, spelling.sessionStart()) : time().timeNs();
    }

    @Override
    public long timeNsOrNoon(String column) {
        Written cell = row.dates().withoutIdleMidnight(row.dates().read(column, row.cell(column)));
        return cell.time() == null
                ? Times.noonNs(cell.day(), row.dates().zoneOfDay(cell))
                : row.dates().timeNs(cell);
    }

    @Override
    public @Nullable LocalDate wholeDateOrNull(String column) {
        Written cell = row.dates().asLocalMidnight(row.dates().read(column, row.cell(column)));
        return cell.time() == null || cell.isMidnight() ? cell.day() : null;
    }

    /** A numbered fill has no field for its trade date, so a cut-off between its time and the start of that date is in doubt. */
    @Override
    public Optional<UnknownTime> unknownTime(Input input) {
        long startNs = input instanceof Fill ? time().startOfStatedDateNs(this::mayBeInDollars) : 0;
        return input instanceof Fill fill && fill.timeNs() < startNs && time().hasTimeOfDay()
                ? Optional.of(new UnknownTime(fill.account(), TradeDays.nextDateCutOffNs(fill.timeNs()), startNs))
                : Fields.super.unknownTime(input);
    }

    private boolean mayBeInDollars() {
        Instrument traded = instrument();
        return traded == null || traded.currency().equals(Instrument.BASE_CURRENCY);
    }

    private @Nullable Kind kindTraded() {
        Instrument traded = instrument();
        Instrument under = traded == null || traded.underlying() == null ? null : directory.find(traded.underlying());
        return traded == null ? null : under != null && under.kind() == Kind.FUTURE ? Kind.FUTURE : traded.kind();
    }

    private RowTime time() {
        time = time == null ? RowTime.of(row) : time;
        return time;
    }

    @Override
    public long earliestNs() {
        return time().earliestNs();
    }

    @Override
    public long undatedReportNs(LocalDate tradeDate) {
        Written day = time().written();
        return Times.ofReportNs(
                day == null || day.day().isAfter(tradeDate) ? tradeDate : day.day(), time().zone(), nowNs());
    }

    @Override
    public long nowNs() {
        return row.nowNs();
    }

    /** Whether the figure comes as two columns, such as credit and debit, or long and short. */
    private boolean isPaired(String column) {
        return column.equals(row.header().figure()) && (row.has(PLUS) || row.has(MINUS));
    }

    private BigDecimal net(String column, Function<String, BigDecimal> read) {
        BigDecimal plus = row.has(PLUS) ? read.apply(PLUS) : BigDecimal.ZERO;
        BigDecimal net = plus.subtract(row.has(MINUS) ? taken(column, read.apply(MINUS)) : BigDecimal.ZERO);
        if (row.has(column) && read.apply(column).compareTo(net) != 0) {
            throw new InvalidInputException("%s '%s' is not the net of the row's other columns, %s"
                    .formatted(column, row.cell(column), net.toPlainString()));
        }
        return net;
    }

    /** Some files write every debit with a minus, and others only one that is reversed. */
    private BigDecimal taken(String figure, BigDecimal written) {
        String text = row.cell(MINUS);
        String unclear = "'%s' under %s could be a reversal: "
                .formatted(
                        text,
                        row.header().headings().get(row.header().qualifiers().getOrDefault(MINUS, 0)));
        if (figure.equals("quantity")) {
            if (written.signum() != 0 && !row.numbers().isTheSignOfShorts(written.signum())) {
                throw new InvalidInputException(unclear + "give that column one sign throughout");
            }
            return written.abs();
        } else if (Numbers.saysCreditOrDebit(text) || spelling.debitSign() == Spelling.Sign.MINUS) {
            return written.negate();
        } else if (spelling.debitSign() == Spelling.Sign.PLUS) {
            return written;
        } else if (written.signum() < 0 && !row.has(figure)) {
            throw new InvalidInputException(
                    unclear + "give --debit-sign plus or --debit-sign minus, for the sign of an ordinary debit");
        }
        return written.abs();
    }

    private BigDecimal inOwnCurrency(String column) {
        CurrencyMark mark = CurrencyMark.in(row.required(column));
        if (mark == null) {
            return row.money(column);
        }
        requireIn(ownCurrency(), column, mark);
        return row.numbers().money(column, mark.number());
    }

    /** That of a row of cash, or of one that defines an instrument. */
    private String ownCurrency() {
        return row.has(CURRENCY) ? row.name(CURRENCY) : impliedCurrency();
    }

    private String impliedCurrency() {
        if (row.header().isOfSchedules()) {
            return Instrument.BASE_CURRENCY;
        }
        String like = row.has("underlying") ? "underlying" : INSTRUMENT;
        Instrument defined = row.has(like) ? directory.find(name(like)) : null;
        return defined == null ? Instrument.BASE_CURRENCY : defined.currency();
    }

    private void requireIn(String currency, String column, @Nullable CurrencyMark mark) {
        if (mark != null && !Denomination.of(mark.codeNear(currency)).equals(Denomination.of(currency))) {
            throw new InvalidInputException(
                    "%s '%s' is not in the row's currency, %s".formatted(column, row.cell(column), currency));
        }
    }

    private String currencyOf(String column, CurrencyMark mark, @Nullable String stated, @Nullable Instrument defined) {
        if (stated != null) {
            requireIn(stated, column, mark);
            return stated;
        }
        return mark.codeNear(defined == null ? Instrument.BASE_CURRENCY : defined.currency());
    }
}
