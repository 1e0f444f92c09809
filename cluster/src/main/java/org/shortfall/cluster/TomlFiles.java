package org.shortfall.cluster;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.toml.TomlMapper;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Collectors;
import org.shortfall.model.InvalidInputException;

/** Records to and from TOML, with errors that name the file and the key. */
public final class TomlFiles {
    private static final TomlMapper MAPPER = TomlMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .defaultPropertyInclusion(JsonInclude.Value.ALL_NON_EMPTY)
            .disable(MapperFeature.AUTO_DETECT_IS_GETTERS)
            .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
            .build();

    private TomlFiles() {}

    /** Reads a file whose {@code version} key, if it has one, must be the given one. */
    public static <T> T read(Path file, int version, Class<T> type) {
        Checks.require(Files.isRegularFile(file), file + " does not exist");
        try {
            ObjectNode tree = (ObjectNode) MAPPER.readTree(file.toFile());
            JsonNode found = tree.remove("version");
            Checks.require(
                    found == null || found.asInt() == version,
                    file + " has format version " + found + "; this release reads version " + version);
            return MAPPER.treeToValue(tree, type);
        } catch (JacksonException e) {
            throw new InvalidInputException(file + ": " + describe(e));
        } catch (IOException e) {
            throw new UncheckedIOException("can't read " + file, e);
        }
    }

    /** Jackson writes a list of records as one long line; people edit these files, so each gets a section. */
    public static String format(int version, Record value) {
        StringBuilder keys = new StringBuilder("version = " + version + "\n");
        StringBuilder sections = new StringBuilder();
        for (Map.Entry<String, JsonNode> field : MAPPER.valueToTree(value).properties()) {
            JsonNode node = field.getValue();
            if (node.isObject()) {
                sections.append("\n[").append(field.getKey()).append("]\n").append(lines(node));
            } else if (node.path(0).isObject()) {
                node.forEach(row -> sections.append("\n[[")
                        .append(field.getKey())
                        .append("]]\n")
                        .append(lines(row)));
            } else {
                keys.append(lines(Map.of(field.getKey(), node)));
            }
        }
        return keys.append(sections).toString();
    }

    private static String lines(Object table) {
        try {
            return MAPPER.writeValueAsString(table);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static String describe(JacksonException e) {
        if (e.getCause() instanceof InvalidInputException cause) {
            return String.valueOf(cause.getMessage());
        }
        return switch (e) {
            case UnrecognizedPropertyException unknown ->
                "unknown key " + key(unknown) + "; expected one of " + unknown.getKnownPropertyIds();
            case JsonMappingException mapping -> key(mapping) + " has a value of the wrong kind";
            default -> "line " + e.getLocation().getLineNr() + " is not valid TOML: " + e.getOriginalMessage();
        };
    }

    private static String key(JsonMappingException e) {
        return e.getPath().stream()
                .map(step -> step.getFieldName() != null ? step.getFieldName() : Integer.toString(step.getIndex() + 1))
                .collect(Collectors.joining("."));
    }
}
