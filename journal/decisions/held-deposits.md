# Held deposits
