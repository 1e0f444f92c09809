package org.shortfall.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.shortfall.model.Reason;
import org.shortfall.model.Tag;
import org.shortfall.model.Token;
import org.shortfall.protocol.service.Envelope;

class SeenTest {
    @Test
    void aNodeThatIsOutOfTouchDoesNotHideItsShardsRecovery() {
        Token floor = Token.empty("cluster", 1).unconfirmed(1);

        Seen<String> seen = Seen.of("value", floor, new Envelope(new Tag(1, 5, 2), true, true, false));

        assertThat(seen.staleReasons()).map(Reason::cause).containsExactly(Reason.Cause.RECOVERED);
        assertThat(seen.token().isUnconfirmed(1)).isTrue();
    }
}
