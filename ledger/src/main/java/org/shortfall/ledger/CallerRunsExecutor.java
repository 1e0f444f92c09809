package org.shortfall.ledger;

import java.util.concurrent.Executor;

/** An executor that can lend its turn to a caller, which spares a very short task the waking of a thread. */
public interface CallerRunsExecutor extends Executor {
    /** Runs the task on this thread, as one of the executor's own, if none is running or waiting. Returns whether it did. */
    boolean runIfIdle(Runnable task);
}
