package org.shortfall.cli.csv;

import static org.shortfall.cli.csv.Qualifier.has;
import static org.shortfall.cli.csv.Qualifier.hasFigure;

import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.shortfall.model.Kind;
import org.shortfall.model.rows.Balances;
import org.shortfall.model.rows.Layout;
import org.shortfall.model.rows.RowKind;

/** The columns that need not be read: in which files, under which headings, and with which values. */
@SuppressWarnings("ImmutableEnumChecker") // The tests have no state.
enum Harmless {
    /** A number is asked for, since a reference in words may say anything. */
    IDENTIFIER(
            _ -> true,
            "(ib|broker)?(trade|deal|order|exec|execution|fill|trans|transaction|ticket|confirm|row|line)?"
                    + "(id|no|num|number|ref|reference)|n|row|line|clordid|clientorderid",
            words("\\S*[0-9]\\S*")),
    ROUTE(
            _ -> true,
            "(listing|primary)?(exchange|market)|mic|venue|route|broker|trader|custodian|tif|timeinforce|fxratetobase|(ib)?commissioncurrency",
            (_, _) -> true),
    ABOUT_THE_INSTRUMENT(
            layout -> has(layout, "instrument"),
            "isin|cusip|sedol|figi|conid|ric|securityid(type)?|sector|industry|country|issuer|underlying|(underlying|root)symbol",
            (_, row) -> row.row().header().columns().containsKey("instrument")),
    ABOUT_THE_ACCOUNT(
            layout -> has(layout, "account"),
            "(account|client|customer)(name|alias|title)",
            (_, row) -> row.row().header().columns().containsKey("account")),
    /** Beside a root symbol, only the figures in its name may show that a row is in an option. */
    SECURITY_NAME(
            layout -> has(layout, "instrument"),
            "(security|instrument|company|product)(name|description)|name|company",
            Harmless::namesNoOtherContract),
    DESCRIPTION(layout -> layout == RowKind.POSITIONS, "description", Harmless::namesNoOtherContract),
    /** Beside a figure or an event, free text may be all that says that it is a sale, or cancelled. */
    REMARK(
            layout -> !hasFigure(layout) && !has(layout, "source"),
            "notes?|comments?|remarks?|memo|description",
            (_, _) -> true),
    OF_AN_ACCOUNT(
            layout -> layout == RowKind.ACCOUNTS || layout == Balances.LAYOUT,
            "name|method|housemultiplier|schedule",
            (_, _) -> true),
    /** What {@code export} writes. In any other file, such a column may be the balance. */
    ANSWER(
            layout -> layout == RowKind.ACCOUNTS,
            "equity|requirement|excess|shortfall|shard|position|epoch|priceagems|stale|incomplete|overridden|reasons|time",
            (_, row) -> row.has("cash") || row.row().header().headings().contains("epoch")),
    /** Beside a quantity with no minus or side, a negative cost may be all that shows a short position. */
    COST(
            layout -> layout == RowKind.POSITIONS,
            "(avg|average|total|unit)?cost(basis)?(price|money|total|pershare)?",
            (value, row) -> !row.isPositiveByDefault() || !value.matches(".*[-(−].*[0-9].*|.*[0-9]-")),
    PERFORMANCE(
            layout -> layout == RowKind.POSITIONS,
            "(fifo|mtm|day|days|todays|total)?"
                    + "(un)?(reali[sz]ed)?(pl|pnl|gainloss|gain)(unreali[sz]ed|dollar|percent)?|(lastprice|price|day)?change"
                    + "|weight|(percent)?of(account|nav|portfolio)|(open|purchase)date(time)?|dateacquired",
            (_, _) -> true),
    CLOSE(layout -> has(layout, "source"), "(close|closing|mark)price", (_, _) -> true),
    /** A row with no time of its own is dated now, and one of these may be the right time. */
    OTHER_DATE(
            _ -> true,
            "(settle|settlement|settl|value|order|entry|posting|report|record|pay|payment|announcement|declaration|ex)"
                    + "(date|dt|time)(target)?|(created|updated)(at)?",
            (_, row) -> Stream.of("time", "effective", "date", "trade_date", "ex_time", "fill_time")
                    .anyMatch(row.row()::has)),
    /** One letter is not enough: under Type, P may be a put. */
    SAME_SIDE(
            Qualifier::hasFigure,
            "(trans(action)?|tran|txn|trade|order|activity|sub)?(type|code)|action|buysell|longshort|direction",
            (value, row) -> value.length() > 1 && row.signOf(value) != 0 && row.signOf(value) == row.sign()),
    KIND_OF_TRADE(
            layout -> has(layout, "source") && has(layout, "quantity"),
            "(trans(action)?|trade|order)?type|levelofdetail|datadiscriminator",
            words("trade|exchtrade|execution|market|mkt|limit|lmt|stop|stp")),
    /** Long or short may be said of the position, and to close a long one is to sell. An L shows that an S is short. */
    OPEN_OR_CLOSE(
            _ -> true,
            "openclose(indicator)?|positioneffect|poseffect",
            (value, row) -> row.has("side")
                    && !row.name("side").matches(value.matches("(?i)o|open(ing)?") ? "(?i)l" : "(?i)l|long|short")),
    NOT_UNDONE(
            _ -> true,
            "(is)?(cancel(l?ed)?|void(ed)?|revers(al|ed)|correct(ion|ed)|amended|deleted)(flag|ind|indicator)?",
            words("n|no|false")),
    /** A statement with sections says of each row that it is data. */
    SECTION(_ -> true, "header", words("data")),
    PRICE_TYPE(_ -> true, "(price|px|quote)(type|basis)", words("(per )?(unit|share)|percent( of par)?|clean|close")),
    QUANTITY_TYPE(_ -> true, "(quantity|qty)(type|units?)", words("shares?|contracts?|units?|face|par|nominal")),
    DOLLARS(_ -> true, "(base|account)(currency|ccy)", words("usd")),

    // From here on a zero says something, and so does an empty cell among others that are not.

    FILLED(
            layout -> has(layout, "source") && has(layout, "quantity"),
            Harmless.STATUS,
            words("(fully )?filled|fill|f|trade|executed|done|completed?|(un)?settled|booked|cleared")),
    PAID(
            layout -> has(layout, "amount"),
            Harmless.STATUS,
            words("paid|posted|processed|executed|done|completed?|settled|booked|cleared")),
    UNDONE(
            layout -> has(layout, "ref_exec_id") || has(layout, "fill_sequence"),
            Harmless.STATUS,
            words("cancell?ed|busted|corrected")),
    IN_FORCE(layout -> !has(layout, "source"), Harmless.STATUS, words("open|active|settled")),
    WHOLE_QUANTITY(
            layout -> has(layout, "quantity"),
            "(filled|executed|exec|cum|cumulative)(qty|quantity|shares)|(qty|quantity)(filled|executed)|filled",
            Harmless::isTheQuantity),
    CURRENT_FACE(
            layout -> has(layout, "quantity"),
            "(current|remaining)(face|par)(value|amount)?",
            (value, row) -> value.isEmpty() || row.kind() == Kind.STOCK || isTheQuantity(value, row)),
    SAME_PRICE(
            layout -> has(layout, "source") && has(layout, "price"),
            "(avg|average)(fill)?(price|px)|(fill|filled|exec|execution|trade)price",
            (value, row) ->
                    row.row().numbers().price("price", value) == row.row().price("price")),
    PURCHASE(
            Qualifier::hasFigure,
            "(is)?(buy(er)?|long|credit)(flag)?",
            (value, row) -> !row.isPositiveByDefault() || value.matches("(?i)y|yes|true|1")),
    UNSCALED(_ -> true, ".*factor|(price)?scale|.*indexratio", words("(1([.,]0*)?)?"));

    private static final String STATUS = "(trade|order|ord|exec|execution|fill)?(status|state)|exectype";

    private final Predicate<Layout> appliesTo;
    private final Pattern headings;
    private final BiPredicate<String, QualifiedRow> allows;

    Harmless(Predicate<Layout> appliesTo, String headings, BiPredicate<String, QualifiedRow> allows) {
        this.appliesTo = appliesTo;
        this.headings = Pattern.compile(headings);
        this.allows = allows;
    }

    boolean covers(String heading, Layout layout) {
        return appliesTo.test(layout)
                && headings.matcher(Columns.simplify(heading.replace("#", "no")))
                        .matches();
    }

    boolean allows(String value, QualifiedRow row) {
        // In a schedule's row for many instruments, any other column may say which of them it is meant for.
        boolean mayNarrow = row.row().header().isOfSchedules() && !row.has("instrument") && this != REMARK;
        return !mayNarrow && allows.test(value, row);
    }

    boolean mindsZero() {
        return compareTo(FILLED) >= 0;
    }

    private static BiPredicate<String, QualifiedRow> words(String words) {
        Pattern pattern = Pattern.compile(words, Pattern.CASE_INSENSITIVE);
        return (value, _) -> pattern.matcher(value).matches();
    }

    private static boolean isTheQuantity(String value, QualifiedRow row) {
        return row.row()
                        .numbers()
                        .count("quantity", value)
                        .abs()
                        .compareTo(row.count("quantity").abs())
                == 0;
    }

    private static boolean namesNoOtherContract(String name, QualifiedRow row) {
        return row.row().header().columns().containsKey("instrument")
                && (name.chars().noneMatch(Character::isDigit)
                        || !row.has("quantity")
                        || row.row().states(Qualifier.VALUE.column())
                        || (row.kind() != null && row.kind() != Kind.STOCK));
    }
}
