package org.shortfall.fix;

import java.time.Instant;
import java.time.temporal.ChronoUnit;

/** Keeps a doubt in the cluster for as long as a session's gap outlasts an ordinary resend. */
final class GapWatch {
    private final String sender;
    private final String name;
    private final Pipeline pipeline;
    private long wholeNs = System.nanoTime();
    private boolean isTold;

    /** The node may have left one open when it last stopped. */
    private boolean mayBeOpen = true;

    /** How many gaps have been told. */
    private int round;

    GapWatch(String sender, String node, Pipeline pipeline) {
        this.sender = sender;
        name = sender + "@" + node;
        this.pipeline = pipeline;
    }

    /** Called many times a second. A gap from before this node's start is known to be filled only after a Logon. */
    synchronized void update(int missing, boolean isLoggedOn, boolean holdsNothingBack) {
        if (missing == 0) {
            wholeNs = System.nanoTime();
            isTold = false;
            if (mayBeOpen && holdsNothingBack && (isLoggedOn || round > 0)) {
                mayBeOpen = false;
                int closing = round;
                pipeline.add(new Pipeline.Then(() -> closeIfStill(closing)));
            }
        } else if (!isTold && System.nanoTime() - wholeNs > Resends.PATIENCE.toNanos()) {
            open(missing);
        }
    }

    private void open(int missing) {
        isTold = true;
        mayBeOpen = true;
        round++;
        pipeline.add(new Pipeline.OpenGap(
                name,
                "%s had yet to resend %s at %s"
                        .formatted(
                                sender,
                                Numbering.messages(missing),
                                Instant.now().truncatedTo(ChronoUnit.SECONDS))));
    }

    /** What was resent is saved by now, but another gap may have opened meanwhile. */
    private synchronized void closeIfStill(int closing) {
        if (closing == round) {
            pipeline.add(new Pipeline.CloseGap(name));
        }
    }
}
