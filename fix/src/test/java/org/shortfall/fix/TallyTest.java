package org.shortfall.fix;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.fix.Result.DUPLICATE;
import static org.shortfall.fix.Result.SAVED;

import org.junit.jupiter.api.Test;
import org.shortfall.fix.reports.Texts;
import org.shortfall.model.SessionBookmark;
import org.shortfall.model.SessionBookmark.Tally;

/** What one copy has saved must be among a whole copy's others, and nothing that a copy brought alone may be among its own. */
class TallyTest extends BookerFixture {
    @Test
    void aCaptureThatACopyBringsFirstDoesNotPassForARepeat() {
        String[] reports = {capture("571=R1|17=1"), capture("571=R2|17=2"), report("17=3")};
        beginCopy();
        assertThat(book(reports)).containsOnly(SAVED);
        assertThat(tally()).isEqualTo(new Tally(3, 0, 0, 0));

        beginCopy();
        assertThat(book(reports)).containsOnly(DUPLICATE);
        assertThat(tally()).isEqualTo(new Tally(0, 3, 0, 0));
    }

    @Test
    void aCaptureOfWhichAnotherCopyHasSavedOneSideIsARepeatToo() {
        book(capture("571=R1|17=1"));

        beginCopy();
        String bothSides = Texts.message(
                "35=AE|55=ACME|32=10|31=50|" + at(0, "12:00:00"),
                "571=R1|17=1|552=2|54=1|1=" + account + "|54=2|1=" + account);
        assertThat(book(bothSides)).containsExactly(SAVED);
        assertThat(tally()).isEqualTo(new Tally(1, 1, 0, 0));
    }

    @Test
    void aBustThatACopyBringsFirstDoesNotPassForARepeat() {
        book(report("17=1"));

        beginCopy();
        book(report("17=B|150=H|19=1"));
        assertThat(tally()).isEqualTo(new Tally(1, 1, 1, 1));
        assertThat(tally().otherTrades()).isZero();
    }

    private Tally tally() {
        return requireNonNull(booker.annotate(SessionBookmark.START).tally());
    }

    private void beginCopy() {
        restart();
        booker.beginTally();
    }
}
