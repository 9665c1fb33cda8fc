# Native code finds the classes and members of SQLite and Zstandard by name.
-keep class org.sqlite.** { *; }
-keep class com.github.luben.zstd.** { *; }

# Protobuf finds the accessors of messages and builders by name.
-keep class io.nomadtree.** extends com.google.protobuf.AbstractMessage { *; }
-keep class io.nomadtree.** extends com.google.protobuf.AbstractMessage$Builder { *; }
-keep class io.nomadtree.** implements com.google.protobuf.ProtocolMessageEnum { *; }

# The SQLite driver names these classes, and the SDK calls none of the code that uses them.
-dontwarn java.sql.JDBCType
-dontwarn org.slf4j.**
