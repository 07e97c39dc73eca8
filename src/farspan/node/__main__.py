from farspan.node.main import main

main()
