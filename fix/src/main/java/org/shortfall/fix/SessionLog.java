package org.shortfall.fix;

import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quickfix.Log;
import quickfix.SessionID;

/** The engine's events, for the node's log. Some quote a Logon, so passwords are masked. Messages are not logged. */
record SessionLog(SessionID session) implements Log {
    private static final Logger LOG = LoggerFactory.getLogger(SessionLog.class);
    private static final Pattern PASSWORD = Pattern.compile("(554|925|96)=[^\\x01]*");

    static String printable(String text) {
        return PASSWORD.matcher(text).replaceAll("$1=***").replaceAll("\\p{Cntrl}", "|");
    }

    @Override
    public void onErrorEvent(String text) {
        LOG.warn("{}: {}", session, printable(text));
    }

    @Override
    public void onEvent(String text) {
        if (LOG.isDebugEnabled()) {
            LOG.debug("{}: {}", session, printable(text));
        }
    }

    @Override
    public void onIncoming(String message) {}

    @Override
    public void onOutgoing(String message) {}

    @Override
    public void clear() {}
}
