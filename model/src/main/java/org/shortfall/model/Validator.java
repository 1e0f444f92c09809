package org.shortfall.model;

import java.text.Normalizer;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.naming.OsiSymbol;

/**
 * The rules that an input must keep, beyond the limits that its constructor checks. The client applies those about
 * names, and a shard those about definitions, so every interface meets the same ones. A file is also held to them before
 * any of it is sent. Each refuses with an {@link InvalidInputException}.
 */
public final class Validator {
    private static final Set<String> SPREADSHEET_ERRORS =
            Set.of("#N/A", "#REF!", "#VALUE!", "#NAME?", "#DIV/0!", "#NULL!", "#NUM!");

    /** These are only ever read by people, so two that look alike do no harm. */
    private static final Set<String> FREE_TEXT = Set.of("operator", "reason", "cause");

    /**
     * Unicode's default-ignorable code points, other blanks, and hyphens that pass for the plain one. The scripts from Arabic on
     * are spelt with joiners, those of East Asia with a wide space, and Han and Mongolian with variation selectors.
     */
    private static final Pattern UNSEEN = Pattern.compile("""
            (?x) (?! \\x20
                   | (?<= [\\p{L}\\p{M}&&[^\\x00-\\u05FF\\p{IsLatin}\\p{IsGreek}]] ) [\\u200C\\u200D\\u3000]
                   | (?<= \\p{IsHan} ) [\\uFE00-\\uFE02\\x{E0100}-\\x{E01EF}]
                   | (?<= [\\p{L}&&\\p{IsMongolian}] ) [\\u180B-\\u180F] )
            (?<odd> [\\p{Cf}\\p{Z}\\u034F\\u115F\\u1160\\u17B4\\u17B5\\u180B-\\u180F\\u2010\\u2011\\u2065\\u2800\\u3164]
                  | [\\uFE00-\\uFE0F\\uFFA0\\uFFF0-\\uFFFC\\x{16FE4}\\x{1D159}\\x{E0000}-\\x{E0FFF}] )""");

    /** A Greek or Cyrillic letter that is drawn like a Latin one, in a word that has Latin letters. */
    private static final Pattern FOREIGN_TWIN = Pattern.compile("""
            (?x) (?<! \\p{L} ) (?= \\p{L}* \\p{IsLatin} ) \\p{L}*?
            (?<odd> [\\u0391\\u0392\\u0395-\\u0397\\u0399\\u039A\\u039C\\u039D\\u039F\\u03A1\\u03A4\\u03A5\\u03A7\\u03BD\\u03BF\\u03F2\\u03F3\\u03F9]
                  | [\\u0405\\u0406\\u0408\\u0410\\u0412\\u0415\\u041A\\u041C-\\u041E\\u0420-\\u0423\\u0425\\u04AE\\u04C0\\u051A\\u051C]
                  | [\\u0430\\u0435\\u043E\\u0440\\u0441\\u0443\\u0445\\u0455\\u0456\\u0458\\u04BB\\u04CF\\u0501\\u051B\\u051D] )""");

    private Validator() {}

    /** No constructor checks this, since old journals may hold such names. */
    public static String name(String what, String name) {
        return isPlainName(name) ? name : unusualName(what, name);
    }

    /** Whether these bytes are a name that needs no closer look. Nearly all are. */
    public static boolean isPlainName(byte[] text, int from, int length) {
        for (int at = from; at < from + length; at++) {
            if (!isPrintableAscii(text[at])) {
                return false;
            }
        }
        return length > 0 && hasPlainEnds(text[from], text[from + length - 1]);
    }

    private static boolean isPlainName(String name) {
        for (int at = 0; at < name.length(); at++) {
            if (!isPrintableAscii(name.charAt(at))) {
                return false;
            }
        }
        return name.isEmpty() || hasPlainEnds(name.charAt(0), name.charAt(name.length() - 1));
    }

    private static boolean isPrintableAscii(int c) {
        return c >= ' ' && c <= '~';
    }

    private static boolean hasPlainEnds(int first, int last) {
        return first != ' ' && first != '#' && last != ' ';
    }

    private static String unusualName(String what, String name) {
        for (int at = 0; at < name.length(); at++) {
            if (Character.isISOControl(name.charAt(at))) {
                throw new InvalidInputException(what + " has a line break or other control character in it");
            }
        }
        if (trimmed(name).length() != name.length()) {
            throw new InvalidInputException(what + " '" + name + "' has a space at its start or end");
        }
        if (name.startsWith("#") && SPREADSHEET_ERRORS.contains(name)) {
            throw new InvalidInputException(what + " '" + name + "' is a spreadsheet's error, not a name");
        }
        for (int at = 0; at < name.length(); at++) {
            if (name.charAt(at) > '~' && !FREE_TEXT.contains(what)) {
                requireNoLookAlike(what, name);
                break;
            }
        }
        return unicode(what, name);
    }

    /**
     * Pasted text brings characters that make a second name which looks just like the first. They are refused, not
     * replaced, because an old journal may hold both names.
     */
    private static void requireNoLookAlike(String what, String name) {
        for (Pattern disguise : List.of(UNSEEN, FOREIGN_TWIN)) {
            Matcher found = disguise.matcher(name);
            if (found.find()) {
                int c = found.group("odd").codePointAt(0);
                throw new InvalidInputException(
                        "%s '%s' has U+%04X%s in it, so it would look like another name: retype it"
                                .formatted(what, name, c, Character.isDefined(c) ? " " + Character.getName(c) : ""));
            }
        }
        require(
                Normalizer.isNormalized(name, Normalizer.Form.NFC),
                what + " '" + name
                        + "' is not in Unicode's composed form (NFC), so it would look like another name: retype it");
    }

    /** Takes off the spaces around a value, also the no-break ones that come with pasted text. */
    public static String trimmed(String text) {
        int start = 0;
        int end = text.length();
        while (start < end && isBlank(text.charAt(start))) {
            start++;
        }
        while (start < end && isBlank(text.charAt(end - 1))) {
            end--;
        }
        return text.substring(start, end);
    }

    private static boolean isBlank(char c) {
        return c <= ' ' || (c >= '\u00A0' && (Character.isSpaceChar(c) || c == '\u200B' || c == '\uFEFF'));
    }

    /** UTF-8 would turn half a surrogate pair into a question mark, and so the name into another. */
    public static String unicode(String what, String name) {
        for (int at = 0; at < name.length(); at += Character.charCount(name.codePointAt(at))) {
            int character = name.codePointAt(at);
            if (character >= Character.MIN_SURROGATE && character <= Character.MAX_SURROGATE) {
                throw new InvalidInputException(what + " is not valid Unicode: it has half a surrogate pair");
            }
        }
        return name;
    }

    /** Checks the names that an input can bring into being. Any other must name something that exists. */
    public static void names(Input input) {
        if (input instanceof Report report) {
            name("source", report.id().source());
            name("account", report.account());
            name("exec_id", report.id() instanceof ExecutionId id ? id.execId() : "");
        }
        switch (input) {
            case Trade trade -> {
                name("book", trade.book());
                name("instrument", trade.instrument());
            }
            case Amendment.OfFill amendment -> names(amendment.fill());
            case ExecutionBust bust -> name("ref_exec_id", bust.refExecId());
            case ExecutionCorrection correction -> {
                name("ref_exec_id", correction.refExecId());
                name("instrument", correction.instrument());
            }
            case CashMovement cash -> {
                name("source", cash.source());
                name("account", cash.account());
                name("currency", cash.currency());
            }
            case OpeningPosition position -> {
                name("account", position.account());
                name("book", position.book());
                name("instrument", position.instrument());
            }
            case Account account -> accountToDefine(account.account());
            case AccountChange change -> accountToDefine(change.account());
            case Instrument terms ->
                namesInTerms(terms.instrument(), terms.underlying(), terms.currency(), terms.feed(), terms.risk());
            case InstrumentChange terms ->
                namesInTerms(terms.instrument(), terms.underlying(), terms.currency(), terms.feed(), terms.risk());
            case Scenarios scenarios -> name("instrument", scenarios.instrument());
            case Split split -> name("source", split.source());
            case Dividend dividend -> name("source", dividend.source());
            case SymbolChange change -> name("new_symbol", change.newSymbol());
            case OptionAdjustment adjustment ->
                name("new_symbol", Objects.requireNonNullElse(adjustment.newSymbol(), ""));
            case Alias alias -> name("alias", alias.alias());
            case Delivery delivery -> {
                name("source", delivery.source());
                name("account", delivery.account());
                name("book", delivery.book());
                name("instrument", delivery.option());
            }
            default -> {}
        }
    }

    /** Checks terms by themselves, and against the kind that they replace, which is null for a new instrument. */
    public static void terms(Instrument given, @Nullable Kind old) {
        String name = given.instrument();
        boolean isFx = given.kind() == Kind.FX;
        require(old == null || isFx == (old == Kind.FX), name + " can't change its kind to or from fx");
        require(
                !isFx || given.currency().equals(Instrument.BASE_CURRENCY),
                "the currency " + name + " must be priced in " + Instrument.BASE_CURRENCY);
        require(!given.kind().isOption() || !name.equals(given.underlying()), ownUnderlying(name));
        require(
                given.kind() != Kind.FUTURE
                        || given.risk().riskClass() == null
                        || given.risk().spreadMargin() != null,
                "future " + name + " names a class, so it needs a spread_margin, which may be 0");
        require(
                given.kind().isOption() || given.risk().style() == null,
                name + " is not an option, so it has no style");
        require(
                given.kind().isOption()
                        || given.kind() == Kind.FUTURE
                        || given.risk().expiresAtNs() == null,
                name + " is neither an option nor a future, so it has no expires_at");
        require(
                given.kind().isOption()
                        || given.kind() == Kind.FUTURE
                        || RiskTerms.nameOrNull(given.risk().spanSeries()) == null,
                name + " is neither an option nor a future, so it has no span_series");
    }

    /**
     * An index's options of one day may settle at both ends of it, and a morning's long must not cover an afternoon's short.
     *
     * @param old null for a new instrument. An option that an earlier release took without the term may keep its expiry
     */
    public static void settlementTime(Instrument given, @Nullable Instrument old, @Nullable Instrument underlying) {
        require(
                !lacksSettlementTime(given, underlying) || (old != null && lacksSettlementTime(old, underlying)),
                given.instrument()
                        + " is an option on an index, so it needs settles: am if it settles on the morning's opening prices, or else pm");
    }

    public static boolean lacksSettlementTime(Instrument terms, @Nullable Instrument underlying) {
        if (!terms.kind().isOption()
                || underlying == null
                || underlying.kind() != Kind.INDEX
                || terms.risk().settles() != null) {
            return false;
        }
        OsiSymbol symbol = OsiSymbol.parse(terms.instrument());
        return symbol == null ? terms.expiry() != null : !symbol.impliesSettlementTime();
    }

    public static void scenarios(String name, Kind kind) {
        require(kind.isOption(), name + " is not an option, so it can't have scenarios");
    }

    /** Gains that were worked out at last night's close must not pass for gains from this morning's mark. */
    public static void statesItsPrice(Scenarios vector) {
        require(
                vector.underlyingPrice() != null,
                "the scenarios of " + vector.instrument()
                        + " need an underlying_price, the price that their gains are from");
    }

    public static void delivery(String name, Kind kind) {
        require(kind.isOption(), name + " is not an option, so it can't be exercised or assigned");
    }

    /** Checks that the row suits its contract: an option, or a future whose underlying may be a stock. */
    public static void adjustment(OptionAdjustment row, Kind kind, boolean isStockFuture) {
        String name = row.instrument();
        if (isStockFuture) {
            require(
                    row.strike() == null && row.deliverable() == null,
                    name + " is a future, so it has no strike or deliverable");
        } else {
            require(kind.isOption(), name + " is not an option, so it can't be adjusted");
            require(row.carry() == null, name + " is an option, and only a future is carried to a new price");
        }
    }

    /** A bond's adjustment gives it a new factor. */
    public static void factor(OptionAdjustment row) {
        require(
                row.multiplier() != null
                        && row.effectiveNs() != OptionAdjustment.UNSTATED
                        && row.newSymbol() == null
                        && row.strike() == null
                        && row.deliverable() == null
                        && row.carry() == null,
                row.instrument()
                        + " is a bond, so its adjustment needs multiplier and effective, and has no other terms");
    }

    public static void dividend(String name, Kind kind) {
        require(
                kind == Kind.STOCK || kind == Kind.BOND,
                name + " is neither a stock nor a bond, so it pays no dividend");
    }

    public static void settlement(String name, Kind kind) {
        require(kind != Kind.FX, name + " is a currency, which can't be settled");
    }

    // A shard finds these by quicker or older tests of its own, and takes only the words from here.

    public static String undefined(String name) {
        return "instrument " + name + " is not defined";
    }

    public static String negativePrice(String name) {
        return "the price is negative, and " + name + " is not a future";
    }

    public static String notACurrency(String name) {
        return name + " is not a currency: its kind is not fx";
    }

    public static String anIndex(String name) {
        return name + " is an index, which can't be held or traded";
    }

    public static String notAStock(String name) {
        return name + " is not a stock, so it can't split";
    }

    public static String ownUnderlying(String name) {
        return name + " can't be its own underlying";
    }

    public static String optionAsUnderlying(String name) {
        return "underlying " + name + " is itself an option";
    }

    /** A browser drops these two from an address, so the console could never open them. */
    private static void accountToDefine(String account) {
        require(!account.equals(".") && !account.equals(".."), "an account can't be named '" + account + "'");
        name("account", account);
    }

    private static void namesInTerms(
            String instrument,
            @Nullable String underlying,
            @Nullable String currency,
            @Nullable String feed,
            RiskTerms risk) {
        name("instrument", instrument);
        name("underlying", underlying == null ? "" : underlying);
        name("currency", currency == null ? "" : currency);
        name("feed", feed == null ? "" : feed);
        name("class", Objects.requireNonNullElse(risk.riskClass(), ""));
        name("group", Objects.requireNonNullElse(risk.group(), ""));
    }

    private static void require(boolean holds, String otherwise) {
        if (!holds) {
            throw new InvalidInputException(otherwise);
        }
    }
}
