"""wrap.py COMMAND...: runs the command as most Python scripts do, and as `conda run` does. That closes inherited descriptors."""
import subprocess, sys
sys.exit(subprocess.run(sys.argv[1:]).returncode % 256)
