package org.shortfall.client;

import java.util.concurrent.CompletionStage;

/** Hears accounts' new answers. It runs on the client's thread, and must not block. */
public interface AnswerListener {
    /**
     * The shard's next update is fetched once the returned stage completes. So a listener that is slow hands the update to another
     * thread, and later gets only the latest answer of each account. A stage that fails ends the subscription.
     */
    CompletionStage<?> onUpdate(AnswerUpdate update);

    /** The subscription has ended, as when its API token is revoked or the client is closed. An outage does not end it. */
    void onFailure(ShortfallException failure);
}
