package org.shortfall.storage;

import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** One run of an archive, seen as a folder of its own. Its files share a prefix. */
record ArchiveRun(Disk archive, int number) implements Disk {
    private static final Pattern NAME = Pattern.compile("run([0-9]{6})-.*");

    /** Oldest first. */
    static List<ArchiveRun> list(Disk archive) {
        return archive.list().stream()
                .map(NAME::matcher)
                .filter(Matcher::matches)
                .map(name -> new ArchiveRun(archive, Integer.parseInt(name.group(1))))
                .distinct()
                .toList();
    }

    @Override
    public List<String> list() {
        String prefix = prefix();
        return archive.list().stream()
                .filter(name -> name.startsWith(prefix))
                .map(name -> name.substring(prefix.length()))
                .toList();
    }

    @Override
    public boolean exists(String name) {
        return archive.exists(prefix() + name);
    }

    @Override
    public DiskFile create(String name) {
        return archive.create(prefix() + name);
    }

    @Override
    public DiskFile open(String name) {
        return archive.open(prefix() + name);
    }

    @Override
    public void rename(String from, String to) {
        archive.rename(prefix() + from, prefix() + to);
    }

    @Override
    public void delete(String name) {
        archive.delete(prefix() + name);
    }

    @Override
    public void syncFolder() {
        archive.syncFolder();
    }

    @Override
    public Disk subfolder(String name) {
        return archive.subfolder(prefix() + name);
    }

    @Override
    public long freeBytes() {
        return archive.freeBytes();
    }

    @Override
    public Lock lock() {
        return archive.lock();
    }

    @Override
    public String toString() {
        return archive + " (run " + number + ")";
    }

    private String prefix() {
        return String.format(Locale.ROOT, "run%06d-", number);
    }
}
