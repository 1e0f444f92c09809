package org.shortfall.protocol;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.PropertyName;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.introspect.Annotated;
import com.fasterxml.jackson.databind.introspect.NopAnnotationIntrospector;
import com.fasterxml.jackson.databind.module.SimpleModule;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.Multiplier;
import org.shortfall.model.Quantity;
import org.shortfall.model.StoredAs;

/** Stores a quantity or a multiplier as a plain number, so that a whole one has the bytes of a {@code long}. */
final class NumberModule extends SimpleModule {
    NumberModule() {
        add(Quantity.class, Quantity::toBigDecimal, Quantity::of);
        add(Multiplier.class, Multiplier::toBigDecimal, Multiplier::of);
    }

    @Override
    public void setupModule(SetupContext context) {
        super.setupModule(context);
        context.insertAnnotationIntrospector(new StoredNames());
        context.configOverride(Multiplier.class)
                .setIncludeAsProperty(JsonInclude.Value.construct(JsonInclude.Include.NON_NULL, null));
    }

    private <T> void add(Class<T> type, Function<T, BigDecimal> toNumber, Function<BigDecimal, T> fromNumber) {
        addSerializer(type, new JsonSerializer<T>() {
            @Override
            public void serialize(T value, JsonGenerator out, SerializerProvider provider) throws IOException {
                BigDecimal number = toNumber.apply(value);
                if (number.scale() == 0) {
                    out.writeNumber(number.longValueExact());
                } else {
                    out.writeNumber(number);
                }
            }
        });
        addDeserializer(type, new JsonDeserializer<T>() {
            @Override
            public T deserialize(JsonParser in, DeserializationContext context) throws IOException {
                return fromNumber.apply(in.getDecimalValue());
            }
        });
    }

    private static final class StoredNames extends NopAnnotationIntrospector {
        @Override
        public @Nullable PropertyName findNameForDeserialization(Annotated member) {
            return findNameForSerialization(member);
        }

        @Override
        public @Nullable PropertyName findNameForSerialization(Annotated member) {
            StoredAs name = member.getAnnotation(StoredAs.class);
            return name == null ? null : PropertyName.construct(name.value());
        }
    }
}
