package org.shortfall.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.shortfall.model.Decimals;
import org.shortfall.model.Outcome;
import org.shortfall.protocol.Postings;
import org.shortfall.protocol.service.Forecast;
import org.shortfall.protocol.service.Gate;
import org.shortfall.protocol.service.Query;
import org.shortfall.protocol.service.Supposition;

/** A what-if of the present uses an excerpt from a worker, and one of the past values the whole account from the files. */
class WhatIfTest {
    @Test
    void bothGiveTheSameFiguresAtOnePositionWhileFillsAndPricesMove() {
        Scenario.playAtFullSize(s -> {
            Random random = new Random(1);
            for (int i = 0; i < 40; i++) {
                s.run(random.nextInt(20));
                String account = Firm.account(random.nextInt(Firm.TRADERS));
                String share = Firm.share(random.nextInt(Firm.SHARES));
                Supposition supposition = new Supposition(
                        i % 4 == 0 ? -Decimals.ONE / 10 : 0,
                        i % 3 == 0 ? Map.of(Firm.share(i % Firm.SHARES), 7 * Decimals.ONE) : Map.of(),
                        List.of(new Supposition.Trade(share, random.nextInt(1, 1000), null)),
                        Map.of("USD", BigDecimal.valueOf(i, 2)));

                Forecast live = ask(s, new Query.WhatIf(account, null, supposition));
                s.run(50);
                Forecast past =
                        ask(s, new Query.WhatIf(account, live.actual().tag().position(), supposition));

                assertThat(live.actual().margin()).isEqualTo(past.actual().margin());
                assertThat(live.supposed())
                        .isEqualTo(past.supposed())
                        .isNotEqualTo(live.actual().margin());
            }
        });
    }

    /** Such an account is too large for an excerpt, so its present is valued as a stress is. */
    @Test
    void soDoesAMoveOfAnAccountWithTwentyThousandLots() {
        Scenario.playAtFullSize(s -> {
            String account = Firm.account(0);
            for (int batch = 0; batch < 20; batch++) {
                Postings fills = new Postings(Postings.Type.FILLS, 1000);
                for (int lot = 1000 * batch; lot < 1000 * (batch + 1); lot++) {
                    // The lots net to nothing, so the other checks of the account's answers still hold.
                    fills.addFill(
                            fills.addLiteral("wide"),
                            lot,
                            fills.addLiteral(account),
                            fills.addLiteral("book-" + lot),
                            fills.addLiteral(Firm.TALLY),
                            lot % 2 == 0 ? 1 : -1,
                            Decimals.ONE,
                            Timeline.START_WALL_NS + s.simulation.timeline.nowNs());
                }
                assertThat(s.simulation.submit(fills).outcomes()).containsOnly(Outcome.SAVED);
            }
            Supposition fall = new Supposition(-Decimals.ONE / 10, Map.of(), List.of(), Map.of());

            Forecast live = ask(s, new Query.WhatIf(account, null, fall));
            s.run(50);
            Forecast past = ask(s, new Query.WhatIf(account, live.actual().tag().position(), fall));

            assertThat(live.actual().margin()).isEqualTo(past.actual().margin());
            assertThat(live.supposed())
                    .isEqualTo(past.supposed())
                    .isNotEqualTo(live.actual().margin());
        });
    }

    private static Forecast ask(Scenario s, Query.WhatIf query) {
        return s.simulation.<Forecast>ask(
                s.b, "a what-if", (service, reply) -> service.query(query, Gate.CONFIRMED, reply));
    }
}
