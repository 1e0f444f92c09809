package org.shortfall.fix;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.shortfall.cluster.ClusterFolder;
import org.shortfall.cluster.FixSession;
import org.shortfall.cluster.NodeConfig;
import org.shortfall.model.InvalidInputException;
import quickfix.Acceptor;
import quickfix.FileStoreFactory;
import quickfix.Session;
import quickfix.SessionFactory;
import quickfix.SessionID;
import quickfix.SessionSettings;
import quickfix.mina.NetworkingOptions;

/** The cluster's FIX sessions, in QuickFIX/J's terms. */
final class EngineSettings {
    /** Replies that a counterparty leaves unread, before it is disconnected. */
    private static final int MOST_UNSENT_MESSAGES = 10_000;

    /**
     * A fill has already happened, so it is never refused for a field that booking does not need, or for having waited
     * in a queue. The dictionary serves only to parse repeating groups.
     */
    private static final List<String> CHECKS_LEFT_OUT = List.of(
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

    static SessionSettings of(ClusterFolder folder, NodeConfig node) {
        SessionSettings settings = new SessionSettings();
        settings.setString(SessionFactory.SETTING_CONNECTION_TYPE, SessionFactory.ACCEPTOR_CONNECTION_TYPE);
        settings.setString(
                Acceptor.SETTING_SOCKET_ACCEPT_ADDRESS,
                node.listenAddress(node.fixPort()).host());
        settings.setLong(Acceptor.SETTING_SOCKET_ACCEPT_PORT, node.fixPort());
        settings.setBool(NetworkingOptions.SETTING_SOCKET_REUSE_ADDRESS, true);
        settings.setString(
                FileStoreFactory.SETTING_FILE_STORE_PATH,
                folder.dataFolder(node).resolve("fix").toString());
        settings.setBool(FileStoreFactory.SETTING_FILE_STORE_SYNC, true);
        settings.setBool(Session.SETTING_NON_STOP_SESSION, true);
        settings.setBool(Session.SETTING_ALLOW_UNKNOWN_MSG_FIELDS, true);
        settings.setLong(Session.SETTING_MAX_SCHEDULED_WRITE_REQUESTS, MOST_UNSENT_MESSAGES);
        CHECKS_LEFT_OUT.forEach(check -> settings.setBool(check, false));
        for (FixSession session : folder.config().fixSessions()) {
            settings.setString(idOf(session), Session.SETTING_DATA_DICTIONARY, dictionary(folder, session));
        }
        return settings;
    }

    private static String dictionary(ClusterFolder folder, FixSession session) {
        if (session.dictionary() == null) {
            return "FIX" + session.fixVersion().replace(".", "") + ".xml";
        }
        Path file = folder.path().resolve(session.dictionary());
        if (!Files.isRegularFile(file)) {
            throw new InvalidInputException("FIX session " + session.source() + " has no dictionary at " + file);
        }
        return file.toString();
    }
}
