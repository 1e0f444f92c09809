package org.shortfall.protocol;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.shortfall.model.SessionBookmark;
import org.shortfall.model.SessionCopy;
import org.shortfall.model.SessionProgress;
import org.shortfall.protocol.service.Query;
import org.shortfall.protocol.service.SessionCopyList;

class SessionCopyListTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void onlyANodeThatAsksForLogonTimesGetsTheField(boolean asks) {
        SessionProgress report = new SessionProgress(
                "venue",
                "V",
                "a1",
                1,
                1,
                SessionProgress.State.OPENING,
                SessionBookmark.START,
                List.of(),
                null,
                1,
                null,
                7);
        Query.SessionCopies query = new Query.SessionCopies("V", asks, false);
        SessionCopyList answer = SessionCopyList.answering(query, List.of(new SessionCopy(report, true, 0)));
        assertThat(Smile.decode(Smile.encode(query), Query.class)).isEqualTo(query);
        assertThat(new String(Smile.encode(query), ISO_8859_1).contains("withLogonTimes"))
                .isEqualTo(asks);
        assertThat(new String(Smile.encode(answer), ISO_8859_1).contains("logonSentNs"))
                .isEqualTo(asks);
    }
}
