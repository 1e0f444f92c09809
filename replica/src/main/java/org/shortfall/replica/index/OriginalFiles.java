package org.shortfall.replica.index;

import java.util.List;
import java.util.Optional;
import org.shortfall.ledger.identity.Span;
import org.shortfall.storage.PendingFile;

/** The files of numbered fills' originals. A want is named like a file for the gap, and any file that overlaps it helps. */
record OriginalFiles(LocalIndex local) implements FileKind {
    @Override
    public boolean isKindOf(String name) {
        return IndexFormat.ofName(name).isPresent();
    }

    @Override
    public List<String> wanted() {
        return local.gaps().reversed().stream()
                .map(gap -> new IndexFormat(gap).name())
                .toList();
    }

    @Override
    public Optional<String> offer(String want) {
        Span gap = IndexFormat.ofName(want).orElseThrow().span();
        if (overlapping(gap).isEmpty() && local.newestSpan().overlaps(gap)) {
            local.save();
        }
        for (IndexFile file : overlapping(gap)) {
            Optional<String> checked = local.files.read(file, sound -> {
                sound.copy().verify();
                return sound.format().name();
            });
            if (checked.isPresent()) {
                return checked;
            }
        }
        return Optional.empty();
    }

    @Override
    public boolean take(String name, PendingFile file) {
        local.files.publish(file, IndexFormat.ofName(name).orElseThrow());
        return true;
    }

    private List<IndexFile> overlapping(Span gap) {
        return local.files.newestFirst().stream()
                .filter(file -> file.span().overlaps(gap))
                .toList();
    }
}
