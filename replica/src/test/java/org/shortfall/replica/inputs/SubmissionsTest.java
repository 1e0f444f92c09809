package org.shortfall.replica.inputs;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;
import org.shortfall.model.Clock;
import org.shortfall.protocol.InputBatch;
import org.shortfall.protocol.Postings;
import org.shortfall.protocol.service.Reply;
import org.shortfall.replica.Environment;

class SubmissionsTest {
    private static final long BATCH_ID = 9;

    @Test
    void anotherNodesCopyAnswersTheCallThatStillWaitsAndNotOneThatWasWithdrawn() {
        Environment unused = (Environment) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {Environment.class}, (_, _, _) -> null);
        Submissions submissions = new Submissions(1, 0, null, Clock.SYSTEM, unused);
        byte[] body = new Postings(Postings.Type.FILLS, 0).encode();
        Submissions.Call live = call(body, false);
        submissions.add(call(body, true), 0);
        submissions.add(live, 0);

        assertThat(submissions.claim(new InputBatch(2, 1, BATCH_ID, ByteBuffer.wrap(body))))
                .isSameAs(live);
    }

    private static Submissions.Call call(byte[] body, boolean isWithdrawn) {
        return new Submissions.Call(
                body, 1, Priority.LIVE, null, BATCH_ID, false, Reply.of(_ -> {}, _ -> {}), () -> isWithdrawn);
    }
}
