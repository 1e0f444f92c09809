package org.shortfall.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class HolderTest {
    private static final Holder HOLDER = new Holder("venue", new Scope(List.of("own"), List.of()), 0, _ -> null);

    @Test
    void aDoubtAboutAnAmendmentNeedsItsSource() {
        assertThat(HOLDER.refusalOf(List.of(amendment("own")))).isNull();
        assertThat(HOLDER.refusalOf(List.of(amendment("other"))).message()).contains("source other");
    }

    private static Input amendment(String source) {
        return new UnbookedAmendment(new UnbookedReport(source, null, "x", "x", null, "x", "x"), null, "bust");
    }

    @Test
    void aTokenForSomeAccountsCannotSpeakForAWholeSourceAsADropCopyDoes() {
        Holder portal = new Holder("portal", new Scope(List.of("own"), List.of(), List.of("ALDER*")), 0, _ -> null);

        assertThat(portal.refusalOfTrade("own", "ALDER1")).isNull();
        assertThat(portal.refusalOfSource("own")).isEqualTo(Holder.NOT_FIRM_WIDE);
    }

    @Test
    void norCanItCloseOne() {
        Holder portal = new Holder("portal", new Scope(List.of("shared"), List.of(), List.of("ALDER*")), 0, _ -> null);

        Holder venue = new Holder("venue", new Scope(List.of("shared"), List.of()), 0, _ -> null);
        for (Input input : List.of(
                new CloseSource("shared"), new SettledRange("shared", 1, 9), new SourceGap("shared", "gap", "lost"))) {
            assertThat(portal.refusalOf(List.of(input))).isEqualTo(Holder.NOT_FIRM_WIDE);
            assertThat(venue.refusalOf(List.of(input))).isNull();
        }
    }
}
