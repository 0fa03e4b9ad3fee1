package org.tallyway.runtime.config;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.module.SimpleModule;
import java.io.IOException;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.wire.Decoder;

/** In JSON a genesis is its exact bytes, since those are what the fingerprint covers. */
final class GenesisAsBase64 extends SimpleModule {
  private static final long serialVersionUID = 1;

  GenesisAsBase64() {
    addSerializer(
        Genesis.class,
        new JsonSerializer<>() {
          @Override
          public void serialize(Genesis genesis, JsonGenerator out, SerializerProvider provider)
              throws IOException {
            out.writeBinary(genesis.toBytes());
          }
        });
    addDeserializer(
        Genesis.class,
        new JsonDeserializer<>() {
          @Override
          public Genesis deserialize(JsonParser in, DeserializationContext context)
              throws IOException {
            return Decoder.parse(in.getBinaryValue(), Genesis::decode);
          }
        });
  }
}
