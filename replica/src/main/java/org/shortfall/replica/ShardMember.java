package org.shortfall.replica;

/** A replica or a witness, as its links and its timer drive it. Call it on the sequencer's thread. */
public interface ShardMember {
    /** Returns when to call again. Once a millisecond is always often enough. */
    long tick();

    /** A message from the link to this member. One that can't be read is dropped. */
    void onPeerMessage(int member, byte[] message);

    /** The link to this member broke, so bulk messages may have been lost. */
    void onMessagesLost(int member);

    /** Follows {@link #onMessagesLost}, once the link takes messages again. */
    void onLinkRestored(int member);
}
