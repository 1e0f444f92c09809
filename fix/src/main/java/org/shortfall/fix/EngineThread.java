package org.shortfall.fix;

import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import quickfix.InvalidMessage;
import quickfix.Message;
import quickfix.MessageSessionUtils;
import quickfix.MessageUtils;
import quickfix.Session;
import quickfix.field.HeartBtInt;

/**
 * Runs one session's QuickFIX/J engine: gives it its connections, its administrative messages and the time. The engine may wait
 * for the disk, so it has a thread apart from the sockets.
 */
final class EngineThread implements AutoCloseable {
    private static final int MOST_UNHANDLED_MESSAGES = 4096;

    private interface Task {
        void run() throws Exception;
    }

    final DropCopy dropCopy;
    private final Session session;
    private final boolean isDialled;
    private final ScheduledThreadPoolExecutor thread;
    private final AtomicInteger unhandled = new AtomicInteger();

    /** The last connection that the engine was given. The thread's own. */
    private @Nullable FixChannel given;

    EngineThread(DropCopy dropCopy, boolean isDialled) {
        this.dropCopy = dropCopy;
        this.isDialled = isDialled;
        session = dropCopy.session();
        String name = "fix-" + session.getSessionID().getTargetCompID() + "-engine";
        thread = new ScheduledThreadPoolExecutor(
                1, Thread.ofPlatform().name(name).daemon().factory(), new ThreadPoolExecutor.DiscardPolicy());
        var _ = thread.scheduleAtFixedRate(() -> run(session::next), 1, 1, TimeUnit.SECONDS);
    }

    boolean hasRoom() {
        return unhandled.get() < MOST_UNHANDLED_MESSAGES && dropCopy.hasRoom();
    }

    /** Sends the Logon on a connection that the node has dialled. */
    void logOn(FixChannel to) {
        execute(() -> {
            give(to);
            session.next();
        });
    }

    void take(FixChannel from, String text) {
        unhandled.incrementAndGet();
        execute(() -> {
            unhandled.decrementAndGet();
            try {
                take(from, text, MessageSessionUtils.parse(session, text));
            } catch (InvalidMessage e) {
                session.getLog().onErrorEvent("Invalid message: " + e.getMessage());
                if (MessageUtils.isLogon(text)) {
                    from.close();
                }
            }
        });
    }

    private void take(FixChannel from, String text, Message message) throws Exception {
        if (!from.equals(given) && (isDialled || !MessageUtils.isLogon(text))) {
            from.close();
        } else if (!from.equals(given) && give(from)) {
            session.setHeartBeatInterval(FixEnvelope.of(text).number(HeartBtInt.FIELD));
        }
        if (from.equals(session.getResponder())) {
            session.next(message);
        }
    }

    /** Returns false, having closed the connection, if the engine can't take it. */
    private boolean give(FixChannel connection) {
        if (session.hasResponder() || !connection.isOpen()) {
            connection.close();
            return false;
        }
        given = connection;
        session.setResponder(connection);
        return true;
    }

    void onClosed(FixChannel connection) {
        execute(() -> {
            if (connection.equals(session.getResponder())) {
                new EngineSession(session).disconnect();
            }
        });
    }

    private void execute(Task task) {
        thread.execute(() -> run(task));
    }

    private void run(Task task) {
        try {
            task.run();
        } catch (Exception e) {
            session.getLog().onErrorEvent("The FIX engine failed: " + e);
        }
    }

    /** It waits for the thread, which may be writing the session's file. */
    @Override
    public void close() {
        execute(session::close);
        thread.close();
    }
}
