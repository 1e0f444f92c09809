package org.shortfall.fix;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.shortfall.cluster.FixSession;
import org.shortfall.model.Decimals;
import org.shortfall.model.Instrument;
import org.shortfall.model.Kind;
import org.shortfall.model.Outcome;
import org.shortfall.model.Rates;
import org.shortfall.model.Side;

/** A spread is booked in the form that its session declares. Each case buys 10 ACME and sells 10 BETA for each fill. */
class SpreadsTest extends BookerFixture {
    private static final String UNPRICED = "555=2|600=ACME|624=1|623=1|600=BETA|624=2|623=1";
    private static final String PRICED = "555=2|600=ACME|624=1|623=1|637=50|600=BETA|624=2|623=1|637=20";

    @ParameterizedTest
    @CsvSource(textBlock = """
            # The form, the messages, the fills that stand, the equity, and whether the account is flagged.
            legs,      12,          1,   0, false
            legs,      12P,         1,   0, true
            ,          12,          1,   0, false
            ,          P,           0,   0, true
            ,          P12,         1,   0, true
            ,          56~P,        1,   0, true
            summaries, S,           1, -10, false
            summaries, S!S,         1, -10, false
            summaries, S12,         1, -10, true
            summaries, N,           0,   0, true
            summaries, SB,          0,   0, false
            summaries, SC,          1,  -4, false
            summaries, BS,          1, -10, true
            both,      P12,         1,   0, false
            both,      1N2,         1,   0, false
            both,      56~P,        1,   0, false
            both,      P~uv,        1,   0, false
            both,      S!1!2!S12,   1, -10, false
            both,      12U,         1, -10, false
            both,      U56,         1, -10, false
            both,      Uuv,         1, -10, false
            both,      U12T34,      2, -30, false
            both,      U78,         1, -10, false
            both,      78/U,        1, -10, false
            both,      U/78,        1, -10, false
            both,      xyU,         1, -20, true
            both,      U/xy,        1, -20, true
            both,      U12/Bab,     0,   0, false
            both,      U56/abB,     0,   0, false
            both,      N12/B!a!b,   0,   0, false
            both,      U12T34/abB,  1, -20, false
            both,      N12/ab,      0,   0, false
            both,      78U/ab,      0,   0, false
            both,      U12/ab,      0, -10, true
            both,      12/ab/U,     0, -10, true
            both,      U12T34/ad,   1, -30, true
            both,      P12/B,       1,   0, true
            both,      U12/Cc,      1,  -4, false
            both,      U12/C,       1,  -4, true
            """)
    void onlyTheDeclaredFormIsBooked(
            @Nullable String spreads, String messages, int fills, String equity, boolean isFlagged) {
        play(spreads, messages, "");
        assertThat(positions(account))
                .containsExactlyInAnyOrder(
                        fills == 0 ? new String[0] : new String[] {"ACME " + 10 * fills, "BETA " + -10 * fills});
        assertEquity(equity);
        assertThat(cluster.margin(account).incomplete())
                .as("flagged: %s", cluster.margin(account).reasons())
                .isEqualTo(isFlagged);
    }

    @Test
    void aLegInTwoReportsDisturbsNoLaterFill() {
        play("both", "U12T", "");
        book(report("17=3|442=2|32=4"), report("17=3b|442=2|32=6"), message('4', ""), summary("17=V|12=40", UNPRICED));
        book(report("17=5|442=2"), sale("17=6|442=2"));
        book(summary("17=W|150=H|19=V", UNPRICED), report("17=X|150=H|19=5"), sale("17=Y|150=H|19=6"));
        assertHolds("ACME 20", "BETA -20");
        assertEquity("-30");
    }

    @Test
    void theFormsMayComeOnDifferentSessions() {
        play("both", "56", "");
        restart(FixSession.of(session.source(), "4.4", "W").withReports("both", null));
        book(summary("17=S|37=PARENT|12=10", PRICED));
        assertHolds("ACME 10", "BETA -10");
        assertEquity("-10");
    }

    @Test
    void theSecondFormMayHaveAnotherTimeAndDate() {
        play("both", "12", "");
        play("both", "P", "|" + at(0, "12:00:05"));
        play(
                "both",
                "P",
                "|" + at(0, "12:00:05") + "|75=" + dayZero.plusDays(1).format(DateTimeFormatter.BASIC_ISO_DATE));
        assertHolds("ACME 10", "BETA -10");
    }

    @ParameterizedTest
    @CsvSource({"summaries, S", "both, S12"})
    void aSummaryThatWasRejectedIsBookedOnceItsSessionStatesAForm(String spreads, String again) {
        declare(null);
        assertThat(booker.book(List.of(message('S', ""))).join().getFirst().reason())
                .contains("set spreads = ");
        assertFlagged();
        play(spreads, again, "");
        assertHolds("ACME 10", "BETA -10");
        assertEquity("-10");
    }

    @Test
    void aFileDoesNotEndTheDoubtAboutARejectedSummarysCharges() {
        play(null, "S", "");
        loadLegs(0);
        assertFlagged("ACME 10", "BETA -10");
    }

    @ParameterizedTest
    @CsvSource({"summaries, S, both", "summaries, S,", "both, S12, summaries"})
    void aSummaryStaysInTheFormInWhichItWasSaved(String spreads, String messages, @Nullable String later) {
        play(spreads, messages, "");
        play(later, "S", "");
        assertHolds("ACME 10", "BETA -10");
        assertEquity("-10");
    }

    @ParameterizedTest
    @CsvSource({"N12, 0", "12U, 0", "56P, 0", "N12, 1"})
    void aFileThatGivesTheLegsUnderTheirSummarysExecIdIsFlaggedAndNotBooked(String messages, int day) {
        play("both", messages, "");
        assertThat(loadLegs(day)).containsOnly(Outcome.CONFLICT);
        assertFlagged("ACME 10", "BETA -10");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aSpreadThatFollowsSuchAFileIsFlagged(int day) {
        loadLegs(day);
        play("both", "N12", "");
        assertFlagged("ACME 20", "BETA -20");
    }

    @ParameterizedTest
    @CsvSource({"true, 37=O", "false, 37=O", "true, 37="})
    void aDropCopysLegsMayHaveTheirSummarysExecId(boolean isSummaryFirst, String order) {
        String summary = summary("17=S|" + order, UNPRICED);
        book(isSummaryFirst ? new String[] {summary} : new String[0]);
        book(report("17=S|442=2|" + order), sale("17=S|442=2|" + order), summary);
        assertThat(loadLegs(0)).containsOnly(Outcome.DUPLICATE);
        assertHolds("ACME 10", "BETA -10");
    }

    @Test
    void aBustOfOneLegOfAChargedSummaryFlagsUntilTheOtherIsBusted() {
        play("summaries", "S", "");
        book(report("17=a|150=H|19=S/1"));
        assertFlagged("BETA -10");
        book(sale("17=b|150=H|19=S/2"));
        assertHolds();
        assertEquity("0");
    }

    @Test
    void aSummarysChargesAreInItsLegsCurrency() {
        cluster.client
                .submitAll(List.of(
                        new Instrument(
                                "CHF", Kind.FX, 2 * Decimals.ONE, 1, null, 0, null, 0, Rates.DEFAULT, 0, "USD", "main"),
                        new Instrument(
                                "ALP", Kind.STOCK, Decimals.ONE, 1, null, 0, null, 0, Rates.DEFAULT, 0, "CHF", "main")))
                .join();
        book(report("17=1"), summary("17=S|12=10", "555=2|600=ALP|600=ALP"));
        assertHolds("ACME 10");
        assertEquity("-20");
        book(summary("17=T|12=10", "555=2|600=ALP|600=ACME"));
        assertFlagged("ACME 10");
    }

    private List<Outcome> loadLegs(int day) {
        return List.of(load("S", day, Side.BUY, "ACME", 10, 50), load("S", day, Side.SELL, "BETA", 10, 20));
    }

    /** A letter for each message. A slash ends a batch, another node takes over at {@code !}, and 101 other orders pass at {@code ~}. */
    private void play(@Nullable String spreads, String messages, String more) {
        declare(spreads);
        for (String batch : messages.splitWithDelimiters("[/!~]", -1)) {
            switch (batch) {
                case "", "/" -> {}
                case "!" -> declare(spreads);
                case "~" ->
                    book(IntStream.range(0, 102)
                            .mapToObj(n -> report("17=N%d|37=N%d|54=%d".formatted(n, n, 1 + n % 2)))
                            .toArray(String[]::new));
                default ->
                    book(batch.chars().mapToObj(letter -> message(letter, more)).toArray(String[]::new));
            }
        }
    }

    private String message(int letter, String more) {
        return switch (letter) {
            case 'P' -> summary("17=S" + more, PRICED);
            case 'N' -> summary("17=S" + more, UNPRICED);
            case 'S' -> summary("17=S|12=10" + more, PRICED);
            case 'U' -> summary("17=S|12=10" + more, UNPRICED);
            case 'T' -> summary("17=T|12=20" + more, UNPRICED);
            case 'B' -> summary("17=B|150=H|19=S" + more, UNPRICED);
            case 'C' -> summary("17=C|150=G|19=S|12=4" + more, PRICED);
            // Marked legs, of two fills.
            case '1' -> report("17=1|442=2" + more);
            case '2' -> sale("17=2|442=2" + more);
            case '3' -> report("17=3|442=2" + more);
            case '4' -> sale("17=4|442=2" + more);
            // The first two with no mark, with charges, under other orders, and with all three.
            case '5' -> report("17=1" + more);
            case '6' -> sale("17=2" + more);
            case '7' -> report("17=1|442=2|12=5" + more);
            case '8' -> sale("17=2|442=2|12=5" + more);
            case 'u' -> report("17=1|37=O1" + more);
            case 'v' -> sale("17=2|37=O2" + more);
            case 'x' -> report("17=1|37=O1|12=5" + more);
            case 'y' -> sale("17=2|37=O2|12=5" + more);
            case 'a' -> report("17=a|150=H|19=1" + more);
            case 'b' -> sale("17=b|150=H|19=2|37=NONE" + more);
            case 'c' -> report("17=c|150=G|19=1" + more);
            case 'd' -> sale("17=d|150=H|19=4" + more);
            default -> throw new IllegalArgumentException(Character.toString(letter));
        };
    }

    private String sale(String fields) {
        return report("55=BETA|54=2|31=20|" + fields);
    }

    private String summary(String fields, String legs) {
        return report("55=PAIR|442=3|31=0|" + fields + "|" + legs);
    }
}
