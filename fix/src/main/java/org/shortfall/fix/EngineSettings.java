package org.shortfall.fix;

import java.util.List;
import org.shortfall.cluster.FixDial;
import org.shortfall.cluster.FixSession;
import quickfix.Initiator;
import quickfix.Session;
import quickfix.SessionFactory;
import quickfix.SessionID;
import quickfix.SessionSettings;

/** The cluster's FIX sessions, in QuickFIX/J's terms. */
final class EngineSettings {
    /**
     * A session is never refused for a field that it does not need, or for having waited in a queue. Incoming numbers are
     * checked by {@link InboundSequence}.
     */
    private static final List<String> CHECKS_LEFT_OUT = List.of(
            Session.SETTING_VALIDATE_SEQUENCE_NUMBERS,
            Session.SETTING_VALIDATE_INCOMING_MESSAGE,
            Session.SETTING_VALIDATE_FIELDS_OUT_OF_ORDER,
            Session.SETTING_VALIDATE_UNORDERED_GROUP_FIELDS,
            Session.SETTING_VALIDATE_USER_DEFINED_FIELDS,
            Session.SETTING_REQUIRES_ORIG_SENDING_TIME,
            Session.SETTING_CHECK_LATENCY);

    private EngineSettings() {}

    static SessionID idOf(FixSession session) {
        return new SessionID("FIX." + session.fixVersion(), session.targetCompId(), session.senderCompId());
    }

    static SessionSettings accepting(List<FixSession> sessions) {
        return of(SessionFactory.ACCEPTOR_CONNECTION_TYPE, sessions);
    }

    static SessionSettings dialing(FixSession session, FixDial dial) {
        SessionSettings settings = of(SessionFactory.INITIATOR_CONNECTION_TYPE, List.of(session));
        settings.setLong(Initiator.SETTING_RECONNECT_INTERVAL, dial.reconnectSeconds());
        settings.setLong(Session.SETTING_HEARTBTINT, dial.heartbeatSeconds());
        settings.setBool(Session.SETTING_RESET_ON_LOGON, dial.resetOnLogon());
        return settings;
    }

    private static SessionSettings of(String connectionType, List<FixSession> sessions) {
        SessionSettings settings = new SessionSettings();
        settings.setBool(Session.SETTING_NON_STOP_SESSION, true);
        settings.setBool(Session.SETTING_ALLOW_UNKNOWN_MSG_FIELDS, true);
        CHECKS_LEFT_OUT.forEach(check -> settings.setBool(check, false));
        sessions.forEach(
                session -> settings.setString(idOf(session), SessionFactory.SETTING_CONNECTION_TYPE, connectionType));
        return settings;
    }
}
