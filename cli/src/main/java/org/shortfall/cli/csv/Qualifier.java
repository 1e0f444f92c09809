package org.shortfall.cli.csv;

import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;
import org.shortfall.model.rows.Balances;
import org.shortfall.model.rows.Layout;
import org.shortfall.model.rows.RowKind;
import org.shortfall.model.rows.ScheduleRows;

/** A column that says how another is to be read, under the names that brokers give it, best first. */
@SuppressWarnings("ImmutableEnumChecker") // The lists can't be modified, and the tests have no state.
enum Qualifier {
    SIDE(
            layout -> hasFigure(layout) && !isTrade(layout),
            "side longshort ls longorshort positionside drcr crdr debitcredit creditdebit dc cd buysell bs direction"),
    TRADE_SIDE(Qualifier::isTrade, "side buysell bs ps buyorsell tradeside orderside boughtsold direction action"),
    PLUS(Qualifier::hasFigure, "credit credits creditamount long longqty longquantity buyqty buyquantity bought"),
    MINUS(Qualifier::hasFigure, "debit debits debitamount short shortqty shortquantity sellqty sellquantity sold"),
    CURRENCY(
            layout -> has(layout, "price") || has(layout, "cash") || has(layout, "amount"),
            "currency pricecurrency priceccy tradecurrency tradeccy ccy curr cur currencyprimary localcurrency"),
    SECURITY_TYPE(
            Qualifier::namesAnInstrument,
            "securitytype sectype instrumenttype assettype assetclass assetcategory producttype kind"),
    PUT_CALL(Qualifier::namesAnInstrument, "putcall callput putorcall callorput pc cp optiontype right"),
    STRIKE(layout -> has(layout, "instrument"), "strike strikeprice strikepx exerciseprice"),
    EXPIRY(
            layout -> has(layout, "instrument"),
            "expiry expirydate expiration expirationdate expdate maturity maturitydate contractmonth"
                    + " maturitymonthyear deliverymonth"),
    MULTIPLIER(layout -> has(layout, "instrument"), "multiplier mult contractmultiplier pointvalue contractsize"),
    VALUE(
            Qualifier::hasAValue,
            "value marketvalue positionvalue currentvalue mktvalue marketval mktval mv tradevalue trademoney proceeds"
                    + " grossproceeds grossamount grossvalue principal principalamount consideration"),
    MARK(
            layout -> layout == RowKind.POSITIONS,
            "mark markprice marketprice mktprice closeprice closingprice close lastprice last currentprice settleprice"
                    + " settlementprice"),
    LEVEL(layout -> layout == RowKind.POSITIONS, "levelofdetail datadiscriminator"),
    DATE(layout -> has(layout, "time"), "date tradedate executiondate"),
    AS_OF(
            layout -> layout == RowKind.POSITIONS || layout == RowKind.ACCOUNTS || layout == Balances.LAYOUT,
            "asof asoftime asofdate statementdate reportdate businessdate positiondate cobdate valuationdate"),
    TIME_ZONE(layout -> has(layout, "time"), "timezone tz");

    private final Predicate<Layout> appliesTo;
    private final List<String> names;

    Qualifier(Predicate<Layout> appliesTo, String names) {
        this.appliesTo = appliesTo;
        this.names = List.of(names.split(" "));
    }

    /** Our name for it. */
    String column() {
        return this == TRADE_SIDE ? SIDE.column() : name().toLowerCase(Locale.ROOT);
    }

    /** None applies to schedules: a row with no instrument is for every stock, whatever such a column says. */
    boolean appliesTo(Layout layout) {
        return !layout.equals(ScheduleRows.LAYOUT) && appliesTo.test(layout);
    }

    /** How well a header's cell names it: lower is better, and negative is not at all. */
    int rank(String cell) {
        return names.indexOf(Columns.simplify(cell).replaceFirst("(?<=..)(indicator|ind|flag|code)$", ""));
    }

    static boolean has(Layout layout, String column) {
        return layout.required().contains(column) || layout.optional().contains(column);
    }

    /** Whether a row has a signed figure. A dividend's amount is a price. */
    static boolean hasFigure(Layout layout) {
        return has(layout, "account") && (has(layout, "quantity") || has(layout, "amount") || has(layout, "cash"));
    }

    /** Beside a trade, long or short is said of the position that it leaves. */
    static boolean isTrade(Layout layout) {
        return has(layout, "source") && (has(layout, "quantity") || has(layout, "exec_id"));
    }

    private static boolean hasAValue(Layout layout) {
        return layout == RowKind.POSITIONS || layout == RowKind.FILLS || layout == RowKind.EXECUTIONS;
    }

    private static boolean namesAnInstrument(Layout layout) {
        return has(layout, "instrument") && !has(layout, "kind");
    }
}
