package org.shortfall.model;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Why an answer is stale or incomplete. A part that does not apply is empty, and one that is too long is cut.
 *
 * @param input the report or other input in doubt, such as {@code number 7 of source oms}
 * @param detail what else an operator needs to know, in words
 */
public record Reason(Cause cause, String instrument, String feed, String input, String detail)
        implements Comparable<Reason> {
    /** An answer gives at most this many reasons for each flag. */
    public static final int MOST_PER_FLAG = 10;

    private static final int MOST_CHARACTERS = 500;
    private static final List<Reason> ONLY_SLOW_CALL = List.of(of(Cause.SLOW_CALL));
    private static final Comparator<Reason> ORDER = Comparator.comparing(Reason::cause)
            .thenComparing(Reason::input)
            .thenComparing(Reason::instrument)
            .thenComparing(Reason::feed)
            .thenComparing(Reason::detail);

    /** What a reason makes of an answer. */
    public enum Flag {
        /** The age can't be vouched for. Sites may differ. */
        STALE,
        /** The value is in doubt. Every site says the same at a tag. */
        INCOMPLETE,
        /** It sets no flag, and tells of a price that {@link Answer#priceAgeMs} does not cover. */
        NOTE;

        public String label() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    /** Labels are stored and published, and the order decides which reasons an answer leaves out: only add at the end. */
    public enum Cause {
        LATE_FEED(Flag.STALE, false, "the feed is late or dead"),
        NEVER_PRICED(Flag.STALE, false, "its feed does not name the instrument"),
        LATE_TICK(Flag.STALE, false, "this site has an old tick that the journal lacks"),
        OUT_OF_TOUCH(Flag.STALE, false, "this node is out of touch with its shard's leader"),
        SHARD_BEHIND(Flag.STALE, false, "the shard is behind the firm-wide inputs"),
        PAST(Flag.STALE, false, "the answer is from the past"),
        SLOW_CALL(Flag.STALE, false, "the prices grew old on their way to the caller"),
        SUSPENSE(Flag.INCOMPLETE, true, "an input waits in suspense"),
        REJECTED_REPORT(Flag.INCOMPLETE, true, "a trade was reported and could not be booked"),
        CONFLICT(Flag.INCOMPLETE, true, "a report was not booked, as its identity was saved with other content"),
        UNCHECKED_BUST(Flag.INCOMPLETE, true, "a bust or correction was not booked, as it could not be checked"),
        SUSPECT_FILL(Flag.INCOMPLETE, true, "a fill's price is far from the mark"),
        HALF_LOADED(Flag.INCOMPLETE, true, "the account's opening positions are still to come"),
        LATE_SPLIT(Flag.INCOMPLETE, true, "a split or an adjustment arrived after it took effect"),
        TOO_MANY_DOUBTS(Flag.INCOMPLETE, true, "the account has doubts that the shard had no room to list"),
        SUSPECT_MARK(Flag.INCOMPLETE, false, "the mark has moved too far to be trusted"),
        UNSETTLED_EXPIRY(Flag.INCOMPLETE, false, "the instrument is past its expiry date and not settled"),
        LATE_DIVIDEND(
                Flag.INCOMPLETE, false, "a dividend came too late to tell who held the instrument at its ex time"),
        SHARD_SILENT(Flag.STALE, false, "a shard is silent"),
        CHANGED_TERMS(Flag.INCOMPLETE, true, "the account traded it under another kind, multiplier or currency"),
        NO_MODEL_PRICE(
                Flag.INCOMPLETE,
                false,
                "the short option is stressed at its intrinsic value, as no model can price it"),
        UNCHECKED_REPEAT(
                Flag.INCOMPLETE, true, "a report was not booked, as its number is taken and could not be checked"),
        UNDATED_OPENING(
                Flag.INCOMPLETE,
                true,
                "an input may count twice, as it had no time or the opening had no cut-off: reconcile the account"),
        UNADJUSTED_OPTION(
                Flag.INCOMPLETE,
                false,
                "a corporate action may have changed the contract's terms: adjust or confirm it"),
        UNDATED_PRICE(
                Flag.INCOMPLETE,
                false,
                "its price came with no time, and may be from either side of a split or a dividend"),
        OLD_PRICE(Flag.STALE, false, "the price was set by hand, and states no good_until or is past it"),
        AWAITED_DELIVERY(
                Flag.INCOMPLETE, false, "the option lapsed in the money, and its exercise or assignment has not come"),
        BUST_AFTER_STATEMENT(
                Flag.INCOMPLETE, true, "a bust or correction was booked after a statement had adjusted the account"),
        LAGGING_OPTION(
                Flag.INCOMPLETE, false, "the option has not been quoted since its index moved far past its mark"),
        UNQUOTED_OPTION(
                Flag.INCOMPLETE, false, "the short option has not been quoted through a large move of its underlying"),
        RECOVERED(
                Flag.STALE,
                false,
                "the shard was recovered from a loss, and may lack saved inputs until the gap 'recovery' is dismissed"),
        LOOK_ALIKE(
                Flag.INCOMPLETE,
                false,
                "inputs wait for an undefined account whose name is much like this one's: define it, or dismiss them"),
        SHARD_FULL(Flag.STALE, false, "the shard has no room, and is refusing fills"),
        BOOKED_TWICE(
                Flag.INCOMPLETE,
                true,
                "an account in another shard has an input with the same number, or another source has the same trade"),
        ESTIMATED_FRACTION(
                Flag.INCOMPLETE, false, "a split came late, so its fraction of a share was paid at a later price"),
        UNSURE_MERGER(
                Flag.INCOMPLETE, false, "its shares from a merger may be wrong: reconcile it, and confirm the stock"),
        DISPUTED_ACTION(Flag.INCOMPLETE, false, "a corporate action was sent that could not be booked"),
        UNDEFINED_CLASS(
                Flag.INCOMPLETE,
                false,
                "the stock nets with others in a class that names no instrument: define or change it"),
        DIVIDEND_TWICE(
                Flag.INCOMPLETE,
                true,
                "a cash movement or a statement's break may have this dividend too: if so, take it out with an opposite cash movement; then dismiss this. Cash with another stated purpose is not doubted"),
        UNCLEAR_ORDER(
                Flag.INCOMPLETE,
                true,
                "an opening or a statement may be from either side of this corporate action: reconcile a later statement"),
        DIVIDEND_ON_OLD_SHARES(
                Flag.INCOMPLETE,
                true,
                "this unpaid dividend was booked before an earlier split came: send any difference as cash, and dismiss this"),
        DIVIDEND_ON_STATED_SHARES(
                Flag.INCOMPLETE,
                true,
                "a statement's break in this holding or in cash may be of shares that earned this dividend, which the account would then lack: dismiss this if the break changed nothing that it held at the ex time; otherwise a statement from after the pay date ends it"),
        CHARGE_AFTER_STATEMENT(
                Flag.INCOMPLETE,
                true,
                "they were not taken, as a statement's cash break may have them: reconcile a later statement, or send what is lacking as cash and dismiss this"),
        DIVIDEND_IN_BREAK(
                Flag.INCOMPLETE,
                true,
                "a statement may have other money in place of this dividend: book a statement from after the pay date, send the opposite cash movement if that still lacks the dividend, and then dismiss this"),
        FORGOTTEN_IN_DOUBT(
                Flag.INCOMPLETE,
                true,
                "a contract that it held was in doubt when it was forgotten: reconcile a later statement"),
        QUIET_PRICE(Flag.INCOMPLETE, false, "its feed has not priced it within its max_quiet, and may have dropped it"),
        FUTURE_PRICE(Flag.STALE, false, "the clocks have gone back behind the date of its price: load the price again"),
        NO_EXPIRY(
                Flag.INCOMPLETE,
                false,
                "the option has no expiry and no price of today, so it may have ended: state its expiry"),
        OPENED_PREMIUM(
                Flag.INCOMPLETE,
                false,
                "the account opened with options on this future: if they are margined like futures, take their premium out of its cash; then confirm the future"),
        OLD_TERMS(
                Flag.INCOMPLETE,
                true,
                "a row that may be an old file's, or a merger, may have left an outdated term: send the right one, or confirm the instrument or dismiss the account's doubt"),
        TWO_GROUPS(Flag.INCOMPLETE, false, "the members of its class name two groups: make them agree"),
        HAND_PRICE(Flag.NOTE, false, "the price was set by hand, and no feed vouches for it"),
        CONTRADICTED_RATES(
                Flag.INCOMPLETE,
                false,
                "the European option is marked lower than the model allows: state its underlying's interest_rate and yield, correct its mark or volatility, or supply its vector"),
        UNLISTED_ACCOUNT(
                Flag.INCOMPLETE,
                true,
                "it traded on a FIX session that does not list it, so a gap there may not have flagged it: add it to the session's accounts"),
        NO_PURPOSE(
                Flag.INCOMPLETE,
                true,
                "this cash states no purpose, so it may include a dividend that the account already has: send it again with its purpose, or send the dividend's part back as an opposite movement and dismiss this"),
        NO_PAY_DATE(
                Flag.INCOMPLETE,
                true,
                "this dividend states no pay date, so a statement may or may not have included it: send it again with pay_date, and reconcile the account again"),
        SPAN_MISSING(
                Flag.INCOMPLETE, false, "the contract is not charged by its own array in a SPAN file, and should be"),
        SPAN_OVERDUE(Flag.INCOMPLETE, false, "the contract is charged by an overdue SPAN file: load the next one"),
        SPAN_METHOD(
                Flag.INCOMPLETE,
                false,
                "the SPAN file asks for a method that is not implemented, and the requirement leaves it out"),
        EARLY_ACTION(
                Flag.INCOMPLETE,
                false,
                "fast clocks made a split, an adjustment or a dividend take effect early: the figure is right again once its time comes"),
        UNBOOKED_OPENING(
                Flag.INCOMPLETE,
                true,
                "a position of its opening was not booked, as it conflicts with a fill or another row: reconcile the account with its cash"),
        DIVIDEND_IN_OPENING(
                Flag.INCOMPLETE,
                true,
                "it opened while this dividend was unpaid, and may have held another quantity at the ex time: send and dismiss its trades in the stock from then to the opening, book a statement, and dismiss this. A statement from after the pay date also ends it"),
        MIXED_UNITS(Flag.INCOMPLETE, false, "its terms mix currencies or contract sizes"),
        CHARGED_TWICE(
                Flag.INCOMPLETE,
                true,
                "they were taken, but an opening or a statement's cash break may have them too: dismiss this if the order had no fill before that cut-off; otherwise reconcile a later statement"),
        EARLY_EXERCISE(
                Flag.INCOMPLETE,
                false,
                "the short American option may be charged too little, as the model leaves out early exercise: supply its vector"),
        TWIN_OPTION(
                Flag.INCOMPLETE,
                true,
                "another option with these terms was defined later, so what was sent for that one by its terms or OSI symbol is booked in this: correct any such trade and dismiss this, or reconcile the account"),
        INEXACT_PAST(
                Flag.INCOMPLETE,
                false,
                "a merger, a change of terms or an amendment since the cut-off can't be undone exactly: export a later cut-off"),
        UNVERIFIED(Flag.INCOMPLETE, true, "the account's stored state may be wrong, and has not been checked since"),
        NO_INTEREST_RATE(
                Flag.INCOMPLETE,
                false,
                "the European option is stressed at a rate of zero, as its underlying states no interest_rate: state one, which may be 0"),
        FILLS_WAITING(
                Flag.STALE,
                false,
                "live fills have waited over a second to be journaled, so any account may lack some");

        /** After a crash most answers carry reasons, so coding a cause must not build or search for its label. */
        private static final Map<String, Cause> BY_LABEL =
                Arrays.stream(values()).collect(Collectors.toUnmodifiableMap(Cause::label, cause -> cause));

        private final String label = name().toLowerCase(Locale.ROOT);
        private final Flag flag;
        private final boolean dismissible;
        private final String meaning;

        Cause(Flag flag, boolean dismissible, String meaning) {
            this.flag = flag;
            this.dismissible = dismissible;
            this.meaning = meaning;
        }

        public static Cause named(String label) {
            Cause cause = BY_LABEL.get(label);
            if (cause == null) {
                throw new InvalidInputException("there is no reason '" + label + "'");
            }
            return cause;
        }

        public String label() {
            return label;
        }

        public Flag flag() {
            return flag;
        }

        /** Whether it is about the model, and so flags only those who are short of the option and charged by its vector. */
        public boolean isOfShorts() {
            return this == NO_MODEL_PRICE || this == UNQUOTED_OPTION || this == EARLY_EXERCISE;
        }

        /** Whether it is about the model, and flags both those who are long and short of the option, if they are charged by its vector. */
        public boolean isOfStressedHolders() {
            return this == CONTRADICTED_RATES || this == NO_INTEREST_RATE;
        }

        /** Whether an instrument's doubt of this cause flags only the accounts that are tied to it, and not its holders. */
        public boolean isOfTiedOnly() {
            return this == ESTIMATED_FRACTION || this == UNSURE_MERGER || this == OPENED_PREMIUM;
        }

        /** Whether accounts can be tied to an instrument's doubt of this cause, which then flags them whatever they hold. */
        public boolean canTie() {
            return isOfTiedOnly()
                    || this == LATE_SPLIT
                    || this == LATE_DIVIDEND
                    || this == UNADJUSTED_OPTION
                    || this == DISPUTED_ACTION;
        }

        /** Whether it says that an option's mark does not go with its underlying's. */
        public boolean isOfModel() {
            return this == LAGGING_OPTION || this == CONTRADICTED_RATES || this == UNQUOTED_OPTION;
        }

        /** Whether a {@link PriceConfirmation} ends an instrument's doubt of this cause. A jump has rules of its own. */
        public boolean isConfirmable() {
            return canTie() || isOfModel() || this == AWAITED_DELIVERY || this == UNDATED_PRICE || this == OLD_TERMS;
        }

        /** Whether it depends on what the account held, and so is kept with its holdings. */
        public boolean isNoted() {
            return this == FORGOTTEN_IN_DOUBT
                    || this == TWIN_OPTION
                    || this == UNBOOKED_OPENING
                    || this == DIVIDEND_IN_OPENING
                    || this == DIVIDEND_TWICE
                    || this == DIVIDEND_ON_STATED_SHARES
                    || this == DIVIDEND_IN_BREAK
                    || this == NO_PURPOSE
                    || this == NO_PAY_DATE
                    || this == UNCLEAR_ORDER
                    || this == DIVIDEND_ON_OLD_SHARES;
        }

        /** Whether a {@link Dismissal} can end an account's doubt of this cause. */
        public boolean isDismissible() {
            return dismissible;
        }
    }

    public Reason {
        instrument = storable(instrument);
        feed = storable(feed);
        input = storable(input);
        detail = storable(detail);
    }

    public static Reason of(Cause cause) {
        return new Reason(cause, "", "", "", "");
    }

    public Reason withInstrument(String name) {
        return new Reason(cause, name, feed, input, detail);
    }

    public Reason withFeed(String name) {
        return new Reason(cause, instrument, name, input, detail);
    }

    public Reason withInput(String description) {
        return new Reason(cause, instrument, feed, description, detail);
    }

    public Reason withDetail(String words) {
        return new Reason(cause, instrument, feed, input, words);
    }

    public Flag flag() {
        return cause.flag;
    }

    /** All of it in one line, for people. */
    public String message() {
        String names = Stream.of(input, instrument, feed.isEmpty() ? "" : "feed " + feed)
                .filter(name -> !name.isEmpty())
                .collect(Collectors.joining(", "));
        return (names.isEmpty() ? "" : names + ": ") + cause.meaning + (detail.isEmpty() ? "" : " (" + detail + ")");
    }

    /** The first list and then what the second adds, up to {@link #MOST_PER_FLAG}. Both are for the same flag, or the second has notes. */
    public static List<Reason> join(List<Reason> first, List<Reason> second) {
        if (second.isEmpty() || first.size() == MOST_PER_FLAG) {
            return first;
        }
        if (first.isEmpty() && second.size() == 1) {
            return List.copyOf(second);
        }
        List<Reason> joined = new ArrayList<>(first);
        for (Reason reason : second) {
            if (joined.size() < MOST_PER_FLAG && !joined.contains(reason)) {
                joined.add(reason);
            }
        }
        return List.copyOf(joined);
    }

    /** What many answers' reasons come to, whatever their order: each once, and a few of each flag. Every cause gets a place before any gets a second, so that ten unpriced instruments can't hide a silent shard. */
    public static List<Reason> summary(Stream<Reason> reasons) {
        List<Reason> sorted = reasons.distinct().sorted().toList();
        Map<Cause, Reason> firstOfCause = new EnumMap<>(Cause.class);
        sorted.forEach(reason -> firstOfCause.putIfAbsent(reason.cause, reason));
        return Stream.of(Flag.INCOMPLETE, Flag.STALE)
                .flatMap(flag -> Stream.concat(firstOfCause.values().stream(), sorted.stream())
                        .filter(reason -> reason.flag() == flag)
                        .distinct()
                        .limit(MOST_PER_FLAG)
                        .sorted())
                .toList();
    }

    /** Splits the reasons about a value's ages, whose notes come last. Most have none, and that costs nothing. */
    public static List<Reason> withoutNotes(List<Reason> reasons) {
        int end = reasons.size();
        while (end > 0 && reasons.get(end - 1).flag() == Flag.NOTE) {
            end--;
        }
        return end == reasons.size() ? reasons : reasons.subList(0, end);
    }

    /** What {@link #withoutNotes} leaves out. */
    public static List<Reason> notesOf(List<Reason> reasons) {
        int from = withoutNotes(reasons).size();
        return from == reasons.size() ? List.of() : reasons.subList(from, reasons.size());
    }

    public static boolean anySets(Flag flag, List<Reason> reasons) {
        for (int i = 0; i < reasons.size(); i++) {
            if (reasons.get(i).flag() == flag) {
                return true;
            }
        }
        return false;
    }

    /** The reasons of something whose prices have reached this age since they were given. */
    public static List<Reason> atAge(long ageMs, List<Reason> given) {
        // A client that has fallen behind does this for every answer, and must still be able to catch up.
        if (given.isEmpty()) {
            return ageMs <= Limits.FRESH_MS ? given : ONLY_SLOW_CALL;
        }
        return ageMs <= Limits.FRESH_MS || anySets(Flag.STALE, given)
                ? given
                : Stream.concat(given.stream(), Stream.of(of(Cause.SLOW_CALL))).toList();
    }

    @Override
    public int compareTo(Reason other) {
        return ORDER.compare(this, other);
    }

    /** A snapshot must give text back as it was, which it can't do for half of a surrogate pair. */
    public static String storable(String text) {
        String cut = text.length() > MOST_CHARACTERS ? text.substring(0, MOST_CHARACTERS) : text;
        for (int i = 0; i < cut.length(); i++) {
            if (Character.isSurrogate(cut.charAt(i))) {
                return new String(cut.getBytes(StandardCharsets.UTF_8), StandardCharsets.UTF_8);
            }
        }
        return cut;
    }
}
