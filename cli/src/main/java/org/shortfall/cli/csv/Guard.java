package org.shortfall.cli.csv;

import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.Kind;
import org.shortfall.model.rows.Directions;
import org.shortfall.model.rows.Layout;

/** Watches a column that is not read, and refuses a row to which it would give another meaning. */
record Guard(int place, String heading, Rule rule, boolean isOfASide) {
    private static final String MAY_NOT_STAND =
            "says that the row may not stand: leave it out, or load it as a bust or correction";
    private static final String UNSIGNED = "may be the row's side: give the figure its minus";
    private static final int LONGEST_TEXT = 200;
    private static final int SHORTEST_CLEAR_WORD = 4;
    private static final Set<String> CLEAR_ABBREVIATIONS = Set.of("sld", "stc", "sto", "dr");
    private static final Set<String> UNDOING = Set.of(
            "cancel",
            "cancelled",
            "canceled",
            "cxl",
            "bust",
            "busted",
            "void",
            "voided",
            "reversal",
            "reversed",
            "deleted",
            "rejected",
            "corrected",
            "correction",
            "amended");

    private static final Set<String> UNPAID = Set.of("pending", "failed", "rejected", "cancelled", "canceled", "void");
    /** Under such a heading, even one letter is more likely a side than anything else. */
    private static final Pattern HEADING_OF_A_SIDE = Pattern.compile(
            "(trans(action)?|tran|txn|trade|activity|position|entry)(type|code|kind)?|type|operation|sign|.*side");

    private static final Pattern SALE_IN_TEXT = Pattern.compile("(?i)\\b(sold|sell)\\b");
    private static final Pattern DEBIT_IN_TEXT =
            Pattern.compile("(?i)\\b(withdrawal|outgoing|disbursement|(wire|transfer|funds|paid) out)\\b");
    private static final String DATE_IN_TEXT =
            "[0-9]/[0-9]{1,2}/[0-9]|(?<![a-z])(jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[ -]?[0-9]";
    private static final Pattern OPTION_IN_TEXT = Pattern.compile(
            "(?i)(?=.*\\b(call|put|[0-9.]+ ?[cp])\\b).*(?:" + DATE_IN_TEXT + ").*|.*[0-9]{6}[cp][0-9]{8}");

    /** Each has the headings that it is for, and the values that change nothing. */
    enum Rule {
        TIME(
                "(?!.*(expir|matur|issue|coupon|call|next)).*(date|time|asof|executed|posted|edat|edon|[elt]dt)",
                "(?!.*([0-9][-/. ][0-9a-z]{1,3}[-/. ][0-9]|[0-9]{8}|[0-9], [0-9]{4})).*",
                "may be the row's time, or follow it, and without one it is dated now: give a time, or name its column with --column"),
        SCALE(
                "price(scale|scalingfactor|factor|multiplier|divisor|per)|(quote|display|scaling)factor|scale|factor",
                "1([.,]0*)?",
                "scales the price: give prices as the instrument is marked"),
        BOND_FACTOR(
                ".*factor|.*(index|indexation|inflation)ratio",
                "1([.,]0*)?|-|n/a",
                "scales the bond's principal: multiply the instrument's multiplier by it"),
        CURRENT_FACE(
                "(current|curr?|remaining|outstanding|amorti[sz]ed|factored|adj(usted)?)(face|par|principal|nominal).*",
                "-|n/a",
                "is not the quantity, so the bond has a factor: multiply the instrument's multiplier by it"),
        PRICE_TYPE(
                "(price|px|quote)(type|basis|unit|units|notation)|quotation",
                "[12%]|(per ?)?(unit|share|contract)|pct|percent(age)?( of par)?|per 100|price|decimal|clean|close"
                        + "|closing|last|trade|mid|mark|settle(ment)?",
                "is not a price per unit or per 100"),
        QUANTITY_TYPE(
                "(quantity|qty)(type|unit|units|scale|factor|multiplier)",
                "1([.,]0*)?|shares?|shs|contracts?|units?|face|par|nominal",
                "scales the quantity: give it in the instrument's units"),
        STATUS(
                "(trade|order|ord|exec|execution|fill|record|position)?status|(exec|exectrans)type",
                "f|n|new|ok|open|live|active|done|trade|fill(ed)?|partial(ly)?[ _]?(fill(ed)?)?|executed|(un)?settled"
                        + "|confirmed|booked|posted|complete(d)?|matched|cleared|allocated|accepted|valid|normal",
                Guard.MAY_NOT_STAND),
        FLAG(
                "(is)?(cancel(l?ed)?|cxl|void(ed)?|revers(al|ed)|bust(ed)?|correct(ion|ed)|amend(ed|ment)?|deleted?"
                        + "|cancelcorrect)(flag|ind|indicator)?",
                "n|no|f|false|0|-",
                Guard.MAY_NOT_STAND),
        CHARGE(
                "(ib|broker|total|exchange|clearing|other|sec|reg)?(commissions?|comm|fees?|commfee|tax|taxes|charges)"
                        + "(amount|amt|usd)?|stampduty|accrued(interest|int)?",
                "[-+($ ]*0*([.,]0*)?\\)?",
                "moves cash, which this row can't: load such amounts as cash"),
        SALE_FLAG(
                "(is)?(short(sale|sell)?|sell(er)?|sale|debit)(flag|ind|indicator)?",
                "n|no|f|false|0|-",
                Guard.UNSIGNED),
        PURCHASE_FLAG("(is)?(long|buy(er)?|credit)(flag|ind|indicator)?", "y|yes|t|true|1", Guard.UNSIGNED),
        LEVEL(
                "levelofdetail|datadiscriminator",
                "execution|trade|summary|detail",
                "says that the row sums up or repeats others: leave it out"),
        ACCOUNTS_CURRENCY("(base|account)(currency|ccy)", "usd", "is not USD: load that balance in a file of cash"),
        DISTRIBUTION(
                "(dividend|action|event|payment)?type",
                "(?!.*(stock|scrip|share|split|rights)).*",
                "is not paid in cash: load it as a split"),
        /** Any other column may still hold a word such as SELL or Cancelled. */
        OTHER(".*", "", Guard.MAY_NOT_STAND);

        private final Pattern headings;
        private final Pattern harmless;
        private final String effect;

        Rule(String headings, String harmless, String effect) {
            this.headings = Pattern.compile(headings);
            this.harmless = Pattern.compile("(?i)" + harmless);
            this.effect = effect;
        }

        private boolean appliesTo(Layout layout) {
            boolean amends = Qualifier.has(layout, "ref_exec_id") || Qualifier.has(layout, "fill_sequence");
            return switch (this) {
                case TIME -> (Qualifier.has(layout, "time") || Qualifier.has(layout, "effective")) && !amends;
                case SCALE, BOND_FACTOR, PRICE_TYPE -> Qualifier.has(layout, "price");
                case QUANTITY_TYPE, CURRENT_FACE -> Qualifier.has(layout, "quantity");
                case CHARGE -> Qualifier.has(layout, "source") && Qualifier.hasFigure(layout) && !amends;
                case STATUS, FLAG -> (Qualifier.has(layout, "quantity") || Qualifier.has(layout, "amount")) && !amends;
                case SALE_FLAG, PURCHASE_FLAG, LEVEL -> Qualifier.hasFigure(layout) && !amends;
                case ACCOUNTS_CURRENCY -> Qualifier.has(layout, "cash");
                case DISTRIBUTION -> Qualifier.has(layout, "ex_time");
                case OTHER -> Qualifier.hasFigure(layout) && !amends;
            };
        }
    }

    /** None, if nothing in such a column could change a row of this kind. */
    static List<Guard> of(int place, String heading, Layout layout) {
        String simple = Columns.simplify(heading);
        return Stream.of(Rule.values())
                .filter(rule ->
                        rule.appliesTo(layout) && rule.headings.matcher(simple).matches())
                .limit(1)
                .map(rule -> new Guard(
                        place, heading, rule, HEADING_OF_A_SIDE.matcher(simple).matches()))
                .toList();
    }

    void check(String value, QualifiedRow row) {
        if (value.isEmpty()) {
            return;
        }
        if (rule != Rule.OTHER) {
            if (!rule.harmless.matcher(value).matches() && matters(value, row)) {
                throw refusal(value, rule.effect);
            }
        } else if (value.length() <= LONGEST_TEXT && (isOfASide || value.chars().anyMatch(Character::isLetter))) {
            checkText(value, row);
        }
    }

    private boolean matters(String value, QualifiedRow row) {
        return switch (rule) {
            case TIME -> Stream.of("time", "effective", "date", "trade_date").noneMatch(row::has);
            case SALE_FLAG, PURCHASE_FLAG -> row.isPositiveByDefault();
            case BOND_FACTOR -> row.kind() == null || row.kind() == Kind.BOND;
            case CURRENT_FACE ->
                (row.kind() == null || row.kind() == Kind.BOND)
                        && row.row()
                                        .numbers()
                                        .money(heading, value)
                                        .abs()
                                        .compareTo(row.count("quantity").abs())
                                != 0;
            case ACCOUNTS_CURRENCY ->
                row.has("cash") && !row.has("currency") && row.money("cash").signum() != 0;
            default -> true;
        };
    }

    /** A cash row that is called a reversal or a correction is still the movement that it states. */
    private void checkText(String value, QualifiedRow row) {
        String word = value.toLowerCase(Locale.ROOT);
        boolean isQuantity = row.has("quantity");
        if (isQuantity ? UNDOING.contains(word) : row.has("source") && row.has("account") && UNPAID.contains(word)) {
            throw refusal(value, rule.effect);
        }
        boolean isClear = isOfASide || word.length() >= SHORTEST_CLEAR_WORD || CLEAR_ABBREVIATIONS.contains(word);
        Directions words = isQuantity ? Directions.QUANTITY : Directions.CASH;
        boolean isPhrase = word.indexOf(' ') > 0;
        boolean isNegative = (isClear && words.signOf(word) < 0)
                || (isOfASide && (word.equals("-") || word.equals("-1")) && heading.equalsIgnoreCase("sign"))
                || (isPhrase
                        && row.has("source")
                        && (isQuantity ? SALE_IN_TEXT : DEBIT_IN_TEXT)
                                .matcher(word)
                                .find());
        if (isNegative && row.isPositiveByDefault()) {
            throw refusal(
                    value, "may be the row's side: give --column side='" + heading + "', or the figure its minus");
        }
        if (isQuantity
                && isPhrase
                && word.chars().anyMatch(Character::isDigit)
                && OPTION_IN_TEXT.matcher(word).matches()
                && row.kind() == Kind.STOCK) {
            throw refusal(value, "describes an option, but the row's instrument is a stock");
        }
    }

    private InvalidInputException refusal(String value, String effect) {
        return new InvalidInputException("%s '%s' %s. If it changes nothing, give --ignore-column '%s'"
                .formatted(heading, Row.shortened(value), effect, heading));
    }
}
