package org.shortfall.node;

import java.io.IOException;
import java.io.Reader;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.shortfall.cluster.DurableFiles;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A few keys and values that outlast a restart. The file exists only while there are any. Safe on any thread. */
final class NotesFile implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(NotesFile.class);

    private final Path file;
    private volatile Map<String, String> notes;
    private CompletableFuture<?> saving = CompletableFuture.completedFuture(true);
    private boolean isClosed;

    NotesFile(Path file) {
        this.file = file;
        Properties saved = new Properties();
        try (Reader text = Files.newBufferedReader(file)) {
            saved.load(text);
        } catch (NoSuchFileException _) {
            LOG.debug("There is no {}", file);
        } catch (IOException | IllegalArgumentException e) {
            LOG.error("Can't read {}, so its notes are lost: {}", file, e.toString());
        }
        notes = saved.stringPropertyNames().stream().collect(Collectors.toMap(key -> key, saved::getProperty));
    }

    Map<String, String> notes() {
        return notes;
    }

    /** It does not wait for the disk, since a network thread may call it. */
    synchronized void set(Map<String, String> latest) {
        if (!isClosed && !latest.equals(notes)) {
            notes = Map.copyOf(latest);
            saving = saving.thenRunAsync(this::save, Thread::startVirtualThread);
        }
    }

    /** Waits until the file is up to date. It is not written again. */
    @Override
    public void close() {
        lastSave().join();
    }

    private synchronized CompletableFuture<?> lastSave() {
        isClosed = true;
        return saving;
    }

    private void save() {
        Properties latest = new Properties();
        latest.putAll(notes);
        try {
            if (latest.isEmpty()) {
                Files.deleteIfExists(file);
            } else {
                StringWriter text = new StringWriter();
                latest.store(text, null);
                DurableFiles.replace(file, text.toString());
            }
        } catch (IOException e) {
            LOG.error("Can't write {}, so a restart would lose its latest notes: {}", file, e.toString());
        }
    }
}
