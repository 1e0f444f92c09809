package org.shortfall.cli;

import java.io.PrintWriter;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.shortfall.client.ShortfallPage;
import org.shortfall.model.Answer;
import org.shortfall.model.Margin;
import org.shortfall.model.Reason;
import org.shortfall.model.Tag;
import org.shortfall.model.Times;
import org.shortfall.protocol.service.AccountDetail;

/** Answers for a person to read. */
final class AnswerText {
    private AnswerText() {}

    static String title(Answer answer) {
        return title(answer, answer.margin());
    }

    /** Also warns of another margin that is shown beside the answer's. */
    static String title(Answer answer, Margin beside) {
        return TextTable.printable(answer.account() + "  " + warnings(answer, beside))
                .strip();
    }

    /** All that should make a person doubt the figures. */
    static String warnings(Answer answer) {
        return warnings(answer, answer.margin());
    }

    private static String warnings(Answer answer, Margin beside) {
        List<String> warnings = new ArrayList<>();
        if (answer.stale()) {
            warnings.add("STALE");
        }
        if (answer.margin().incomplete() || beside.incomplete()) {
            warnings.add("INCOMPLETE");
        }
        if (answer.margin().overridden() || beside.overridden()) {
            warnings.add("PRICE OVERRIDDEN");
        }
        return String.join(", ", warnings);
    }

    /** The same with the causes, for a row of a list. */
    static String warningsAndCauses(Answer answer) {
        String causes =
                worthReading(answer.reasons()).map(AnswerText::cause).distinct().collect(Collectors.joining(", "));
        return warnings(answer) + (causes.isEmpty() ? "" : ": " + causes);
    }

    static void printReasons(List<Reason> reasons, PrintWriter out) {
        worthReading(reasons)
                .forEach(reason -> out.println(TextTable.printable("  " + reason.flag() + ": " + reason.message())));
    }

    /**
     * A feed that is not running has named none of its instruments, and a list of them all would bury that cause. Notes
     * would bury any flag, and {@link #oldestManualPrice} sums them up.
     */
    private static Stream<Reason> worthReading(List<Reason> reasons) {
        Set<String> lateFeeds = reasons.stream()
                .filter(reason -> reason.cause() == Reason.Cause.LATE_FEED)
                .map(Reason::feed)
                .collect(Collectors.toSet());
        return reasons.stream()
                .filter(reason -> reason.flag() != Reason.Flag.NOTE)
                .filter(reason -> reason.cause() != Reason.Cause.NEVER_PRICED || !lateFeeds.contains(reason.feed()));
    }

    private static String cause(Reason reason) {
        return (reason.cause().label() + " " + (reason.instrument().isEmpty() ? reason.feed() : reason.instrument()))
                .strip();
    }

    /** Adds the margins side by side. */
    static TextTable figures(TextTable table, Margin... margins) {
        return table.add(row("  Equity", Margin::equity, margins))
                .add(row("  Requirement", Margin::requirement, margins))
                .add(row("  Excess", Margin::excess, margins))
                .add(row("  Shortfall", Margin::shortfall, margins));
    }

    static String tagAndAge(Answer answer) {

        String age = answer.priceAgeMs() == Answer.UNKNOWN_AGE
                ? "no live feed vouches for its prices"
                : "prices from feeds are at most " + answer.priceAgeMs() + " ms old";
        return tag(answer.tag()) + "; " + age + ".";
    }

    static String oldestManualPrice(AccountDetail.ManualPrice price) {
        Instant time = price.time();
        return TextTable.printable("The oldest price set by hand is that of " + price.instrument() + ", from "
                + (time == null ? "its definition" : Times.format(Times.toNs(time))) + ".");
    }

    static void printTags(ShortfallPage list, PrintWriter out) {
        list.tags().forEach(tag -> out.println(tag(tag) + "."));
        printReasons(list.reasons(), out);
    }

    static String span(Tag from, Tag to) {
        return "From " + (from.position() == 0 ? "the start" : Times.format(from.timeNs())) + " to "
                + Times.format(to.timeNs()) + ".";
    }

    static String tag(Tag tag) {
        return "Shard " + tag.shard() + ", position " + tag.position() + ", epoch " + tag.epoch() + ", journaled "
                + Times.format(tag.timeNs());
    }

    private static Object[] row(String label, Function<Margin, BigDecimal> figure, Margin... margins) {
        return Stream.concat(Stream.of(label), Arrays.stream(margins).map(figure))
                .toArray();
    }
}
